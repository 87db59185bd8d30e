# OR14, CL15, RN10. A sweep's table invented reasons, and lost true ones

**Found by** independent testers of orders, of clients and of runs, all models.

**How it showed.** A job that its owner had cancelled was shown as behind. One that the pool had cancelled lost its reason when the best job was deleted or diverged.

**Cause.** The reason was worked out again for each request. Reading also showed that the rule could cancel a job that had been paused since it was judged.

**Fix.** The reason is stored in the submission, in the same write as the cancellation, and only if the job has had no order since it was judged.

**Test.** `only_the_pools_own_cancellation_has_a_reason_and_it_stays`.

**Cost.** A submission has one more optional field, which earlier releases ignore. Jobs that those cancelled have their reason only in the log.
