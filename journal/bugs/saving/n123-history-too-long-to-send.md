# N123: a file of the history above 2 GiB was taken for a cut link

**How it showed.** It was found by reading, as what was left of [G4](g3-g4-long-entries.md). One host's drop records of one step, or the records of one save, can pass
the limit on a file. The partner would hang up, and healthy hosts would be set aside in turn. No job of that size was run.

**Cause.** `FileClient::put` sent a file of any length.

**Fix.** It refuses one that no host would accept. The host reports that the job has passed a limit, and names the keys to change. The second such report fails the job at its saved step.

**Test.** `a_file_that_is_too_long_to_send_is_not_taken_for_a_cut_link` fails without the fix.

**Cost.** None.
