# OR19. A rack whose hosts died a moment apart took the majority with it

**Found by** an independent tester of orders, a model.

**How it showed.** The voter of a rack of four died 60 ms before the other three, and the pool then answered 503.

**Cause.** While a voter was missed, the limit on the largest rack was skipped, so one revision gave that rack three votes of five.

**Fix.** The limit applies to the final set of voters, in which an absent host counts for the rack that it last named.

**Test.** `nor_has_it_when_its_other_hosts_take_the_place_of_its_voter`.

**Cost.** None.
