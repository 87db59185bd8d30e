# N863: the second of two `recover-etcd` commands reported a majority that did not exist

**How it showed.** An independent tester suspected it, and the author reproduced it. Two commands waited in one folder, with no member running. When the first gave up, the second printed "etcd has a majority" and succeeded.

**Cause.** A command took the end of the request's file for the member's answer, but a command that gives up removes that file too.

**Fix.** A command that withdraws the request first gives the file a length. Any other keeps the file open, sees that, and makes the request again for the rest of its own time.

**Test.** `a_request_that_another_command_has_withdrawn_is_no_majority_and_is_made_again`.

**Cost.** None. Members are unchanged.
