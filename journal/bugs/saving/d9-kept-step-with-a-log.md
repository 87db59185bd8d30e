# D9: a kept step with a gradient log was garbage collected while two hosts were late

**How it showed.** A paused job was submitted again with a `save.keep_every` that kept its saved step. Later the server restarted, and the two hosts
with that step's manifest were 10 s late. The step could no longer be exported.

**Cause.** The repairer assumed that an earlier manifest which it cannot read names only files of its own step. A step with a log names older snapshots and
gradients too, and those were removed from the other hosts. The step before the newest had the same hole.

**Fix.** An unread manifest may name any state up to its step, so none of that is garbage, and no host that has some is drained.
The repairer now also stores such a kept step whole, as the documents say of every step that is to last.

**Tests.** `the_log_of_an_earlier_step_stays_while_its_manifest_cannot_be_read` and `a_step_with_a_log_is_stored_whole_once_it_is_kept` fail without the fix.
The case that first showed it holds on real processes.

**Cost.** Older garbage stays for as long as a kept manifest cannot be read. A kept step with a log takes the room of both its forms.
