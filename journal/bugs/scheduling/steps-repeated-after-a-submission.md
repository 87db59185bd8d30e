# Repeated steps. A job trained on between its last save and the order that ended it

**Found by** a run of the simulated tests.

**How it showed.** `a_job_that_is_submitted_with_other_settings_first_saves_its_finished_steps` began to fail for `hosts=3`. Step 22 was saved, and steps 23 to 25 were computed twice.

**Cause.** After the save, the order publishes the register, swaps the record and waits for its witnesses. That took 0.3 s, and only then were the hosts stopped. They had their commit ack, and so ran on.
The test had passed only while the draws made that time shorter than a step. A pause had the same gap.

**Fix.** The leader withholds the commit ack until the order has ended, unless the next step is saved in any case. Hosts are never more than two steps ahead of an ack, so they finish the step in progress and begin no other.
If the order is refused or its client hangs up, the ack is sent and the generation goes on.

**Test.** That test is a plain one again, unchanged. `no_step_begins_while_a_slow_order_is_stored_and_the_job_goes_on_if_its_client_hangs_up` forces the gap with slow disks. Both also passed with twelve other seeds.

**Cost.** A job stands still while an order that is then refused is under way. The repairer, and not the hosts, removes the files that the last save has superseded.
