# `helm upgrade --reuse-values` rendered hosts without their later settings

**Found by** an independent tester, a model, which rendered the chart.

**How it showed.** An upgrade from 0.1.0 with spot hosts gave `ephemeral-storage: Gi` and `--disk-mib=0`. From the first chart, `spotHosts` and `hosts.noticeSeconds` are missing altogether.

**Cause.** That flag puts the installed chart's values in place of the new chart's `values.yaml`.

**Fix.** The template has defaults for each key that the first chart lacked. It does not use `default` or `merge`, which would replace a notice of 0.

**Test.** `test_an_upgrade_that_reuses_the_values_of_the_first_chart_gets_the_later_defaults`. It keeps only the first chart's keys, so it also fails for a later key of the hosts, the servers or etcd that has no such default, or another one. It renders the chart, and no real upgrade was run.

**Cost.** Those defaults are written twice.
