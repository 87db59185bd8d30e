# A step that was shown moved off a full disk, and the job went back by one step

**Found by** the simulator, in 1 of 200 fresh seeds of `no_answer_goes_back_after_full_disks_restarts_and_a_lost_store` (91191, at `f4a7a241`).

**How it showed.** Two stable disks of three were full, and the server restarted several times. The job was shown at step 8. After a loss of the store, with the third host and the spot hosts away, it was shown at step 7.

**Cause.** No witness and no revision had room for step 8. It was shown because every holder of the run's manifests had it, so that any leader would adopt it. Repair then moved it from the full holder to a spot host.

**Fix.** Until a term has confirmed a revision, it moves no step of a job whose run the last confirmed revision lists. Closed history and jobs at rest still move.

**Test.** `no_step_of_a_run_moves_off_a_full_disk_while_no_revision_can_list_it`.

**Cost.** While most disks are full after a restart, a running job's spare copies make no room.
