# E60: no test showed that steps outlive the rack with the majority

**How it showed.** The project's records named it.

**Cause.** The nemesis spares a majority, since a pool without one waits for an administrator.

**Fix.** A script destroys that rack at eight moments of a step. It demands that no status is given, forgets the hosts, and then demands every step that was shown. The product needed no change.

**Test.** `every_shown_step_outlives_the_rack_that_has_the_majority` in `crates/chaos/tests/forgotten/majority.rs`.

**Cost.** None.
