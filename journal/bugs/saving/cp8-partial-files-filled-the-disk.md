# CP8: the partial files of interrupted saves filled the disk

**Seen.** A tester, a model, crashed a job's partner host in eight saves. The other host kept 371 MiB of partial files, and the job stalled for disk space.

**Cause.** A write cleaned up after an error, but not when it was dropped, as all are when their generation ends. Only the scrubber removed such files, one or two passes later, and a pass over a terabyte takes a day.

**Fix.** A write that is dropped removes its partial file. Those of a process that has died are looked for every 10 s while the scrubber reads, and go once two listings have had them.

**Tests.** `a_put_that_is_dropped_takes_its_partial_file_along`, and `the_partial_file_of_a_dead_writer_does_not_wait_for_the_scrubbers_pass`.

**Cost.** One more listing every 10 s during a long pass, or every 110 s with a million files.

**A known issue went with it.** `a_job_with_room_for_three_steps_goes_on_while_repair_pins_one` was expected to fail, and did in about one seed of thirteen. Since this fix it passes in all 188 seeds that it tried, so it is now an ordinary test on 52 of them.
The stall had been put down to a step that repair pins. The partial files of the refused save are the likelier cause, but no run has isolated that.
