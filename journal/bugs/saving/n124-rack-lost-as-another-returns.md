# N124: a job was lost with its rack during the first seconds after another rack had returned

**How it showed.** One of two racks is away, so a job saves in the other alone. The first returns, and the second is destroyed. On real processes the job was lost when that
came 1 s or 2.2 s after the return, and survived when it came after 5 s.

**Cause.** The job went on saving in one rack until the returned hosts [had answered for 3 s](d2-copies-in-one-rack.md), and then for one more save, however far off that was. The repairer
[copied the newest steps meanwhile](s14-l19-short-lived-in-one-rack.md), but the job replaced them with steps that lay in one rack again.

**Fix.** The generation ends as soon as a trusted host of another rack has listed its disk, without waiting for a save. The wait of 3 s is gone. It was meant for a host that comes and goes, but the backoff of a host that is lost
twice already deals with that. A job also gives up unsaved work for this reason at most once for each saved step, so it always advances.

**What no fix can close.** The step that was saved last without the other rack has to be copied there, and a rack that is destroyed before its bytes have left takes them along. Only a job that saves nothing while the
other racks are away would be spared that. It is the same time of repair that follows any fault, and `status` shows it. On real processes, a small job now outlived the loss of its rack 0.3 s, 1 s and 2.2 s after the hosts of the other were started.

**Tests.** `a_rack_may_be_lost_two_seconds_after_another_has_returned` and `no_further_step_is_saved_in_one_rack_once_another_has_returned` fail without the fix. `a_rack_that_comes_and_goes_does_not_stop_a_job` demands half of the usual
steps while a rack returns every two seconds.

**Cost.** When a rack returns, a job loses its unsaved work, which is up to `save.every` steps.

**Attacked.** On real processes, the other rack's only host had a disk that was too small, had too little memory to train, or came and went every three seconds. The job began at most four further generations in 30 s, and kept about nine tenths of its speed or more.
