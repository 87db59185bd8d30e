# N961 and N962: the guard saw no change within TorchScript, or to `_call_impl`

**How it showed.** The author, by reading, and then in real jobs. A job was not stopped if step 4 alone set an attribute of a scripted module, or if such a module counted passes for its loss (N961). Only the workers that had made the change had it.
Nor was one stopped that hid a module's `_call_impl` in step 4, which step 5 had lost (N962).

**Cause.** The guard looked into `__dict__` alone, and passed over the methods that every module has.

**Fix.** It marks those values too. No job's trial has noted them, so a change is [tried, and fails the job only if it shows](../upgrades/n720-n721-the-guard-in-earlier-jobs.md). The trial advances a scripted count as it does a global one.

**Tests.** `test_a_scripted_module_matches_plain_pytorch_or_is_stopped` in `python/tests/test_scripted_modules.py`.

**Cost.** After such a change, each worker runs about six short passes in every step. A change that only rare data or a much later step reads can still go unseen, which is N241.
