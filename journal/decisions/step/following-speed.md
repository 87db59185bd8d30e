# Work follows speed

**Problem.** Equal loads are not equal times. Among 32 VMs of one type, hosts computed at 0.54 to 2.3 times the median's
speed, and each drifted over tens of steps. But equal hosts are promised loads within 1.05x, so noise must not move load.

**Measure.** Each host divides the multiplications that it did by the wall-clock time that it computed, and puts that in
its own word of the step's all-reduce. Wall clock, because a host that is starved by a neighbour uses little processor
time and is slow all the same. All hosts smooth the same numbers alike, so the shares need no round of their own.

**First design: one share, moved reluctantly.** Nothing moved until a host fell below 0.7 of the median, and the plan
then had a second guard of its own, relieving only hosts below 0.75. I had pictured one sick host among equals. The real
pool was a continuum, with a third of its hosts between 0.75 and 0.9 and a quarter above 1.3, and none of those got more or
fewer blocks than a median host.

**Kept: two shares** (`7a4f17e`). The promise is about *load*, which is blocks. Packs are promised nothing, so they
follow speed beyond a 6% dead band, up to 1.25x. Blocks stay exactly equal until a host is below 0.72 of the mean; then
they follow in proportion, and the plan holds everyone under 1.25x.

On 32 VMs a step took 1.7 to 2.1 s with the first design and 1.28 s with this one. That is not a fair trial: the machines
were others, with a narrower spread (0.64 to 1.4), and the allocator and kernels had changed too.

**One machine, a busy loop on one host's core** (tide-8, 30 steps, a shared Zen 5): the host measured 0.61 and got 0.64 of
the mean load, no host passed 1.249x, and the digests were the same. Goodput was 240,671, between undisturbed runs of 345,030 and
276,234: a loss of 13 to 30%, where perfect shares would lose 5% and equal ones, by arithmetic, about 40%. I suspect the rival's
time slices, which hold up each of a step's 27 collectives whatever the host's share, but I did not confirm it.

**A mistake.** To blunt single pauses I first clamped every measurement to a quarter of the *median*. The smoothed speed
could then never fall below the quarter at which hosts are set aside. The clamp is now around the host's own speed.
