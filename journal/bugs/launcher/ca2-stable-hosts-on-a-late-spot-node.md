# CA2. On Ray, stable hosts were placed on a spot node that joined while they waited

**Found by** an independent tester of clients and launchers, a model.

**How it showed.** Both stable hosts began on that node, and a finished job was lost with it.

**Cause.** The selector was given only if a spot node was known at the submission, since early versions of Ray have no selectors.

**Fix.** A stable host always gets the selector, unless Ray refuses the option.

**Test.** `a_stable_host_avoids_a_spot_node_that_joins_while_it_waits`. No Ray without selectors was run.

**Cost.** None was measured.
