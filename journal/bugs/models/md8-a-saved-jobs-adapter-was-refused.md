# MD8 in saved jobs. An adapter that an earlier release had trained could no longer be exported

**Found by** the project's own test of a pool that 1e2aad9c stored, in continuous integration.

**How it showed.** `export --adapter` of the stored job failed with "would be another model; export the whole model".

**Cause.** [The second fix of MD8](md8-an-adapter-of-rounded-weights.md) refused the adapters of every job that had rounded its base, as all jobs of 1e2aad9c with a folder in f32 did. That locked in what users had stored. The test was not run with that change.

**Fix.** The adapters are exported again, bit for bit. They are exact for the base in bfloat16, so the export names a rounded weight and says how to load them. New jobs still round nothing by default, which is the fix of MD8 itself.

**Test.** `test_its_adapters_and_its_sweep_go_on_and_their_job_files_change_nothing`, unchanged. `test_an_adapter_with_a_base_that_is_finer_than_bfloat16_is_the_merged_model` now checks that the advice gives the merged model.

**Cost.** A user who ignores the advice gets the small difference that 1e2aad9c gave.
