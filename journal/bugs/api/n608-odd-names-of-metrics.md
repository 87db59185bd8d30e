# N608: Some valid names of metrics broke the MLflow tracker and the page that compares jobs

**How it showed.** An independent tester of the clients and connectors named metrics `acc/`, `constructor` and `__proto__`.

**Cause.** MLflow takes only names that are plain paths. The dashboard looked up a name in an object, and for a job without that metric found what every object inherits.

**Fix.** The tracker marks what MLflow would refuse with a colon, in metrics and in parameters. The dashboard looks only at an object's own keys, for the names of sources too.

**Test.** `test_mlflow_gets_metrics_whose_names_are_not_plain_paths` in `python/tests/test_tracking.py`, and `test_a_job_without_a_metric_has_no_value_for_it_whatever_its_name` in `python/tests/test_monitoring.py`.

**Cost.** A parameter with a colon in its name has another name in MLflow than before.
