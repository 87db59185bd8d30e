# N975: `data prepare` took Megatron's cached indices for tokens

**How it showed.** An independent tester prepared the folder of a data set on which Megatron had trained. 100,313 numbers that were not in the corpus were appended.

**Cause.** Every `.npy` file under the folder was taken.

**Fix.** Beside an `.idx` file, those with the names of Megatron's caches are skipped, and are reported like any other skipped file.

**Tests.** `the_order_of_samples_that_megatron_keeps_beside_its_data_is_no_text` in `crates/data/tests/prepare.rs`.

**Cost.** `docs/guide/data.md` lists such data sets among those to prepare again.
