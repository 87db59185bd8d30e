# UP6. A copy of a pool took its original's port

**Found by** an independent tester of upgrades, a model.

**How it showed.** A user's job was confirmed by the copy, and was gone once the original was back.

**Cause.** A copy forgot the ports that had been chosen for it, but not `--port`.

**Fix.** `Layout::read_to_start` leaves out `--port` and `--api-name` while the original exists.

**Test.** `a_copy_leaves_the_port_to_its_original`.

**Cost.** A copy that is to serve that address needs the flags again.
