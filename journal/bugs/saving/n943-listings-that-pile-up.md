# N943, N955: with very many files, listings piled up and forks never ended

**How it showed.** It was the remainder of [N862](../scheduling/n862-a-host-with-many-files-misses-its-heartbeats.md). The author made forks of 32,000 files on four hosts. They took about 25 s up to 450,000 files.
Once the pool had only two busy cores, none ended any more, and the pool said that no host had the parent's manifest. Each host was then reading its folder 19 times at once, and had grown from 0.4 to 1.2 GB.

**Cause.** A host reads its whole folder for any listing, and the leader gave that 8 s however many files it had. A scan went on after its caller had given up, and the leader asked again, so each one made the others slower.
A fork that was asked for again also found the links of its first attempt, and replaced each with a copy.

**Fix.** A process scans its folder once at a time, and all who wait meanwhile share the next scan. The leader gives a host one more second for each 20,000 files that it last listed. A link that is there and intact is left alone.
Naming a job's files has left the thread of the heartbeats too.

**Tests.** `listings_that_arrive_during_a_scan_share_the_next_one`, `a_host_with_many_files_gets_more_time_to_list_them` and `a_link_that_is_asked_for_again_stays_a_link_unless_it_is_damaged`.

**Cost.** A listing may wait for one scan before its own. A hung disk with 200,000 files is given up after 18 s, and no longer after 8 s.

**The case again.** With over 510,000 files, and the pool on two cores of a machine that had nearly three runnable threads for each, two forks at once ended after 238 and 286 s.
With shared scans alone they had failed there, though nothing piled up. Before the pool was confined, a new leader needed 42 s to answer.

## A new leader's first listing (N955)

**Cause.** A new leader did not know how many files a host has, so it gave the first listing 8 s, and asked again until one was that fast.

**Fix.** The keepalive that a host sends each second during a request now says how many files its last scan found, or the running one if that is more. The leader extends the time of a listing, or of a probe, by that count.

**Tests.** `a_new_leader_gives_a_host_with_many_files_more_time_to_list_them` and `the_count_of_files_follows_the_scans`. The case with 510,000 files was not run again.

**Cost.** One more reply in protocol 12. A new leader waits for a hung disk with many files as long as the old one did.
