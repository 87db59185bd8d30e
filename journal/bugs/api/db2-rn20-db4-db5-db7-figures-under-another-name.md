# DB2, RN20, DB4, DB5, DB7. The dashboard showed figures under the wrong name

**Found by** an independent tester of the dashboard, a model.

**How it showed.** Compare found no difference between swapped phases of a mixture, and showed the mean of many steps as that of step 1. An expert's share stayed when the layer changed. A zoomed page said that no host was ever lost.

**Cause.** Each figure was shown without the phase, the steps or the layer that it was of.

**Fix.** Phases are numbered, a legend names the steps of any figure that covers others than its heading, the share is cleared, and an empty list of recoveries names its steps.

**Test.** The tests of comparisons, of an expert's share and of a zoom in `test_dashboard.py`.

**Cost.** None.
