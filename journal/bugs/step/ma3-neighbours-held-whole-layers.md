# MA3. Twelve neighbouring machines were all the replicas of two layers

**Found by** reading, while we prepared to repeat the burst of notices on 128 machines. We do not know which hosts the first tester's burst took.

**How it would show.** With 28 layers on 128 machines, a layer has four or five replicas. The line was in the order of racks and names, and those are the machines that a cloud takes back together. No pass outlives all replicas of a layer, so such a burst cost the step with or without a notice.

**Fix.** From four layers on, the line takes machines in the order of their ranks times the golden ratio, modulo one. Any run of ranks then lies far apart, and a machine keeps its neighbours when others come and go. The hosts of one machine stay together.

**Test.** `no_tenth_of_the_machines_that_are_neighbours_has_all_replicas_of_a_layer` in `crates/job/tests/whole_layers.rs`.

**Cost.** Hidden states now cross between racks at nearly every layer. The planner's model of links had assumed that already. We have not measured it on racks with narrow uplinks.
