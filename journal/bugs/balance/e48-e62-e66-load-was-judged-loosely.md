# E48, E62, E66. The load was judged more loosely than it is promised

**Found by** a review of the project's own records, by a model.

**How it showed.** No breach was seen. The rows of a host that had left were booked to others, a job that asked for stages was judged only over all layers, and a test of a plan had been loosened.

**Fix.** Records have `inherited_load`, and `host_load` still adds up as scripts expect. `HostsLevel` also judges the rows that hosts counted themselves.
It judges a layer alone if the job got one stage, or if it has one group and no cut falls in that layer. The test of ocean's plan bounds its estimated time.

**Tests.** `rows_that_a_host_has_only_inherited_do_not_make_it_level`, `one_uneven_layer_shows_in_a_job_that_asks_for_stages` and `each_layer_of_a_pipeline_with_a_slow_host_is_level`.

**Cost.** 20 bytes in each record.

**What remains.** Records do not say what part of a layer a host holds, so the simulator cannot judge a cut layer alone, or one of several pipelines. `crates/train/tests/step/level_hosts.rs` judges cut layers against the real shares.
