# N341: an owner could starve the `cancel` of an administrator on a slow link

**How it showed.** In the attack on the fix of [N82](n82-a-late-attempt.md), an owner kept pausing and resuming a job. An administrator whose attempts took 1.1 s to arrive got 412 on all 18 of them,
and the program gave up after a minute. With 0.3 s the first attempt succeeded. That fix had caused this.

**Cause.** Another user's order overtakes any attempt that is over a second old, and nothing gave the repeat a better chance.

**Fix.** An administrator's attempt that another user has overtaken reserves its subject. Other users' orders on it get 503 until the administrator's next attempt has passed, or for 10 s.
The overtaken attempt is still refused, so the protection is no weaker. An attempt that the same administrator has since repeated reserves nothing.

**Tests.** `an_owner_cannot_starve_the_cancel_of_an_administrator_on_a_slow_link`, and `only_an_overtaken_administrator_reserves_a_subject_and_only_until_the_repeat_or_for_a_while`.

**Cost.** A late attempt that its administrator never repeats delays others' orders on that one job, host or user by 10 s.

**Attacked.** On real processes, with attempts that took 4 s and an owner who gave ten orders a second through both servers, the administrator's second attempt succeeded.
