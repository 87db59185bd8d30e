# N738: an added item that only the experts read went unseen

**How it showed.** The author, while working on [N721](../upgrades/n720-n721-the-guard-in-earlier-jobs.md). A pass of step 4 added `KNOBS["scale"]`, which the experts read with `get`. The job went on, with that scale in only some of its workers.

**Cause.** An added item was tried with short passes through the dense layers alone.

**Fix.** Sixteen experts of each layer, and one of each class, are also run with and without the item, forwards and backwards and in both modes. They get four random rows and random weights, since a host has only some experts' weights.

**Test.** `test_an_added_item_that_only_the_experts_read_is_stopped` in `python/tests/test_guard.py`.

**Cost.** Each worker does that once for each kind of item that passes add, as to a log. It was not timed.
