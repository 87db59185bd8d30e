# N624: members that were taken out of `--members` kept their votes

**How it showed.** An independent tester of the operator's tools went from five members to three. When one of the three stopped, the pool gave no answers.

**Cause.** Nothing compared etcd's membership with `--members`, so a majority was still three.

**Fix.** A voting member removes any member that it does not list, once that one has stopped and every listed one votes. One that runs is left alone, since old members do not list new ones while a cluster grows.

**Test.** `a_member_that_is_no_longer_listed_loses_its_vote_once_it_has_stopped`.

**Cost.** Each member lists the members once a second. While the lists differ, a new member that is down for 10 s, or while an old one starts, is removed and must join again as a learner.
