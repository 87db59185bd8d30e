# Sound hosts were left out at the end of a large save

**How it showed.** Seven layers of abyss ran on 32 VMs without faults. The last step's save writes the whole state, which is about 4 GB on each disk. Most disks took 11 s, and one took 21 s, since it fell from 500 to 50 MB/s for a while.
Its host was set aside, and four others with it that were still writing. The finished step of 198 s was lost, and began again on 27 hosts. All five passed their tests 28 s later.
With 12 stable hosts and 20 spot hosts it happened twice running, to three stable hosts each time, and the last step was never saved.

**Cause.** After the last step the job stands still for its save, and a standstill for a severe symptom was allowed 8 s, or three times the median disk's longest spell without a break. Fast disks have no such spell.
The 8 s keep a job with short steps within the promise of 30 s. Here they threw away minutes to gain seconds. A job that had not been timed also lost a host whose disk was busy for 35 s, even while all went on computing.

**Fix.** A disk's severe symptom counts only beyond the time that a sound disk may need for a save. That is the allowance that a newcomer's disk already had, a minute for each gigabyte of a host's state, or of a stable host's share of all states, but at most a quarter of a step.
Jobs with small states or short steps are judged as before. A disk that hangs still fails by its own timeout.

**Test.** `a_disk_gets_the_time_of_a_large_save_and_no_other_part_does`. It tests the rule alone, since the simulator's states are far too small to get the allowance.

**Cost.** A large job can stand still for a quarter of a step for a disk that really is sick.
