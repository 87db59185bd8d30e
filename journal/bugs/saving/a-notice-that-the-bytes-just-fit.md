# A notice that the state's bytes just fit lost the job

**How it showed.** `a_running_job_hands_over_a_state_whose_bytes_alone_just_fit_the_notice` was an expected failure. Its larger shard takes 24.2 s of a notice of 25 s, and [heartbeats and listings take the rest](bk8-a-save-took-the-links-of-a-hand-over.md#the-host-no-longer-ends-itself).

**Options.** No order of files can help, since each partner's link is full from start to end. Only fewer bytes leave slack. These are the simulator's seconds until the step is safe, for five seeds each.

| State, in seconds on one link | 40 | 44, as in the test | 48 |
|---|---|---|---|
| The largest files first | 24.0 to 24.9 | All lost | All lost |
| Compressed, in the order of the steps | 21.0 to 22.0 | 22.6 to 23.5 | 2 or 3 lost |
| Compressed, and the largest files first | 20.8 to 23.6 | 23.3 to 23.9 | 4 lost |
| Compressed, small files and then the largest | 21.1 to 22.2 | 23.5 to 24.1, and one lost | 4 lost |
| **Chosen:** as the third row, with the two changes below | 20.6 to 21.4 | 22.6 to 24.6, in 15 seeds | 3 lost |

**Wrong guess.** Sending the largest files first was the idea on file, and by itself it cost half a second. We then blamed the small files, and sent those first, which lost a seed. Its trace showed two causes.

- The largest shard went to the first holder, from which the leader also reads manifests. Among equals the last holder now sends first.
- The partner's repetition of the last shard was itself repeated, by the first sender, whose first attempt was about to arrive. A repetition that advances is no longer repeated for being late.

We did not measure those two apart.

**Fix.** A last copy of state travels compressed. The bytes are sorted by their place in a word of four, and zstd codes the places that are not noise, which in floats is the exponent. The receiver checks the hash of the content as before.
Normally distributed floats shrink to 0.84. One core of a crowded machine compressed 260 MB/s and decompressed 640, in one run of a development build. Coding all four places gave 160 and the same size.
So a leaver with few cores on a very wide link can be slower than before. We have not measured that on machines.
Other copies are not compressed, since no deadline pays for that processor time. A host of an earlier release sends the plain bytes.

**Limit.** Any notice still has a largest state, which is now about the one whose plain bytes fill it. The entries of a gradient log are packed already, so by calculation a job with a log gains about three quarters as much.
