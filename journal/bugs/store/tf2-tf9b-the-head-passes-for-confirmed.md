# TF2, TF9b. An attempt was shown while the hosts that could contradict it were away

**Found by** an independent tester, a model. Two seeds of 400 in the simulator showed the like for a token.

**How it showed.** The server died while an order was on one disk and on its way to a full one. The next server showed it, and it went back after a loss of the store (TF2). An old store with a refused deletion answered 404 for a job that had been resumed since (TF9b).

**Cause.** If no present majority shared a revision, the head was taken for confirmed. Of two voters it was enough that the other had been sent it. A deleted record was believed although it was not current.

**Fix.** The leader then takes the oldest revision on the disks that have the newest, and shows only what that and the head both say. A disk that lacks the confirmed revision keeps an earlier one, so that no attempt becomes its oldest. In a pool of two voters, the store notes each confirmation before anybody is answered. A deleted job that is not current gets 503.

**What failed.** The oldest revision alone hid a running job in a pool of two, since older revisions go only in the next pass of repair. A note in the store for every pool would cost a write that three voters hardly need.

**Tests.** `no_order_is_shown_that_was_on_its_way_to_a_full_disk_when_the_server_died` and `a_refused_deletion_hides_no_job_while_the_order_that_followed_is_out_of_sight`. The two seeds, 88040 and 88315, had stopped failing before this fix, since other changes move their draws. That they had this cause is therefore a guess.

**Left.** By reading, a disk that was emptied and has taken only an attempt can still pass it for confirmed, if one other voter is away and the third is full.

**Cost.** A pool of two voters writes to the store twice for each revision. A larger one with a full disk and an absent host may answer 503 for the last thing that changed before its server died.
