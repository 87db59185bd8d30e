# N946, N947: a job's log lacked who had submitted it, and its copies stayed behind

**How they showed.** The author reproduced both from leads. A client that hung up during `submit` left a job whose log did not say who had submitted it. So did a server that died then, and a client that hung up during `pause` (N946).
A log that could not be copied to the hosts just before a change of leader was never copied, if its job had ended (N947).

**Cause.** An order went on without its request, but the request wrote the line. Only the leader's memory said that a copy had failed, and the next leader saw two copies of an older version.

**Fix.** The task that carries out an order logs it. A log's first line comes from the job's submission, and a later `submit` says "submitted again". A new leader compares each log in the store with the copies that its next pass finds.

**Tests.** `an_order_whose_client_has_gone_is_in_the_log`, `a_submission_whose_server_died_before_it_answered_is_in_the_log` and `a_log_that_could_not_be_copied_is_copied_by_the_next_leader`.

**Cost.** A new leader reads all logs once more, which is at most 128 MiB.
