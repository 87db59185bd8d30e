# L6: a host whose Python did not start stalled a PyTorch job for good

**How it showed.** A job lost a host, and got a spare whose interpreter blocked. It waited for that host to load the model, with a healthy host idle.

**Cause.** Inspecting the environment and its sandbox had no limit, and the leader looked for stuck hosts only among those that had begun to compute.

**Fix.** A host's vitals say that it waits for its Python, and the leader treats that like a blocked computation: after 12 s the job goes on without the host.
The limit is the leader's, so that it doubles until a step is saved, and a file server that is merely slow gets through. Any other wait while loading
falls under [the limit on a deadlock](l2-a-dropped-report.md).

**Tests.** `a_host_whose_python_does_not_start_is_stuck` in `coordinator/tests/unit/deadline.rs`, and
`a_job_goes_on_without_a_host_whose_python_does_not_start` in `python/tests/test_sandbox.py`.
The case that first showed it was run again on real processes, and held.

**Cost.** `Vitals` has a new field.
