# RN11, RN18. `steps --parquet` left out a boolean, and refused many sources

**Found by** an independent tester of runs, a model.

**How it showed.** The table had no `update_skipped`, and `--fields heldout_by_source` failed with 100 sources.

**Cause.** An export was split like a stored table, which keeps booleans and rare names in its templates.

**Fix.** An export has columns for booleans, and as many as its largest record could fill.

**Test.** `an_export_has_columns_for_booleans_and_for_all_sources_of_a_rare_evaluation`.

**Cost.** Empty cells may take up to 2 GiB in the client.
