# N1080: a job hopped between disks that are slow only under load

It broke P102, by which hosts that are slow alike stay. It cost speed and restarts, and the tester reported no loss or wrong answer.

**How it showed.** An independent tester of [N804](../saving/n803-n804-syncs-of-ten-seconds-by-two-more-routes.md)'s fix ran a job on two hosts of ten. Each disk took a burst of ten syncs, earned 1.5 more a second, and beyond that needed 0.4 s for each,
like a volume without credits. In 110 s on `85df4a78`, the job restarted five times and saved 35 steps, and up to five hosts were set aside. Another run had two restarts and 40 steps. `b61307be` had no restart and 45 steps.
With six hosts, or other bursts and rates, it was less regular. If every sync takes 0.4 s, the job stays.

**Cause.** The fix of N804 caused it. `health/spare_disks.rs` compares busy disks with a short test of rested ones, and the hosts that were left pass their tests once they have rested. Nothing remembered that the last move had gained nothing.

**Fix.** A job remembers which idle hosts have passed a test. If it waits for the disk of such a host within a minute, the move has gained nothing, and it bears such syncs for two minutes. That time doubles with each further move in vain, up to 16 minutes.
It still moves if its syncs become three times as slow, or take 2 s or more, since it would then miss the 30 s. A move to a disk that was sick already does not count, since that disk has passed no test.

Meanwhile the hosts that it left are not taken back for the lack of a gain. Without that rule, two sick disks returned as idle hosts, failed the tests, and kept the job on its slow ones.

A first version tested the hosts that the job had left, and took their recovery as the sign. It passed in the simulator, but with real processes the tester's disks stayed tired under those tests, and two runs of three still hopped.
A longer test of the idle disks was not built, since no length outlasts every disk's burst.

**Tests.** `a_job_moves_only_once_among_disks_that_tire_and_again_if_its_own_become_much_slower` in `chaos/tests/liveness.rs` fails without the fix. `a_job_whose_new_disks_become_slow_too_moves_again` guards N804.
`audit/tiring_disks.py` has the tester's disks and real processes, and had one restart in each of three runs.

**Cost.** Such a job still moves now and then, since only a move shows that the idle disks tire too. If a second fault slows a job's new disks within a minute of a move, to less than 2 s a sync, the job stays on them for two minutes longer than before.
