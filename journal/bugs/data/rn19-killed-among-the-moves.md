# RN19. A writer that was killed in an existing folder could not be repeated

**Found by** an independent tester of data and forks, a model.

**How it showed.** After a kill among the last renames, the same `data prepare` said that its folder was not empty.

**Cause.** Files are moved into an existing folder one by one.

**Fix.** The hidden folder lists their inodes, sizes and times first. The next writer takes back exactly those files, unless all had been moved. Exports use the same code.

**Test.** `a_writer_that_died_among_its_moves_can_be_repeated_and_nothing_else_is_removed`.

**Cost.** Two more syncs for an existing folder.
