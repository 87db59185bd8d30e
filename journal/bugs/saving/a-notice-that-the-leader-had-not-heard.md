# A leaver was let go onto a partner whose notice was still on its way

**Found by** seed 36 of `sim --notices`. We first loosened the checker, and a reviewer, a model, objected.

**How it showed.** Two partners got their notices while the servers were cut off. The leader heard one first, counted the other's copies, and let the first go. All files then had one link in place of two.

**Cause.** A notice travelled only on the host's connection to the leader. A listing takes another connection, and can overtake it.

**Fix.** A listing says whether its host has a notice, and no hand-over, drain or fork counts a copy on such a host. The checker is as it was.

**Test.** `no_leaver_is_let_go_onto_a_partner_whose_notice_is_still_on_its_way` holds up that one connection.

**Cost.** Protocol 18. A host of an earlier release says nothing, and is judged as before.
