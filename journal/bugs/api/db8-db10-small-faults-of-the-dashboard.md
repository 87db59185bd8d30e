# DB8, DB10. The dashboard lacked figures, and explained mistakes badly

**Found by** an independent tester of the dashboard, a model.

**How it showed.** The count of drops and an older held-out loss were missing, an unknown disk held 0 B, and a mean was not called one. A fork's internal keys were compared. A token in curly quotes and a `%` in the address gave no useful message. A sweep's zoom had no button to undo it, a spike's band covered the heat maps, the title outlived its token, and a pause had a blank cause.

**Cause.** Each was an oversight of its own. The held-out loss came only from the last 100 steps.

**Fix.** Each is corrected. The report reads the last evaluation if that is older. A pause is said to have no fault on record, and the log has its order.

**Test.** `test_dashboard.py` covers all but the band and the words for a pause.

**Cost.** A report may read one more record.
