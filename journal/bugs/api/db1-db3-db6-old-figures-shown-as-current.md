# DB1, DB3, DB6. The dashboard showed old figures as current

**Found by** an independent tester of the dashboard, a model.

**How it showed.** A job that had lost a host, or was paused, kept its goodput and named no fault. A frozen server stayed "live" for 32 s, and the only warning could be out of view. Compare kept a job's earlier keys.

**Cause.** The page never read `recovering`, learnt of a silent server only from a timeout, and read job files once.

**Fix.** The page names a fault that is not over, and shows goodput only while the job trains. `status` says when a speed is from. A refresh that fails or takes 4 s turns the page grey, and dates it in a header that stays in view. Compare reads one job file again with each refresh.

**Test.** `test_a_frozen_server_and_a_lost_host_are_shown_as_such`, and the tests of a paused job, of a change of keys and of a new leader in `test_dashboard.py`.

**Cost.** Compare asks for one report every 1.5 s, so with eight jobs a change shows within 12 s.
