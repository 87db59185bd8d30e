# S7: a leftover file of a higher generation took the newest step away

**How it showed.** The store was lost twice, with one host away in between. With every host back, clients saw step 4 after step 5.

**Cause.** Generations were numbered from a lower value after a loss, and a file with a higher number was taken to have given the step up.

**Fix.** [Witnessed records](../../decisions/store/witnessed-records.md). The register lists each running job's generation, so the numbers never begin again, and it names
the committed manifest.

**Tests.** `a_leftover_of_a_higher_generation_takes_no_step_away`, in `crates/chaos/tests/forgotten/`.

**Cost.** None beyond that of witnessed records.
