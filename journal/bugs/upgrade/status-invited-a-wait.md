# `status` hid what an unfinalized venue risks, and promised a way back that was gone

**Found by** an independent reading of the promises and an independent test of the runbooks, each by a model that had not written them.

**How it showed.** Until `finalize`, a venue keeps the old rules' losses and wrong answers. Yet the manual said to trade like that for as long as
you like, and `status` said only that any node can go back. It said so even after `force-start` or `keep-epoch` had written a cluster file on which 0.5.0 exits.

**Cause.** Both spoke only of what waiting gains. `Upgrade::describe` did not look at the cluster file.

**Fix.** `status` says that the venue keeps the bugs that the new rules fix, asks for `finalize`, and names the oldest release that nodes can go back to. The
manual says the same. The bugs themselves cannot end sooner, since old and new nodes must make the same blocks.

**Cost.** None.

**Test.** `an_upgrade_that_is_not_final_names_the_old_bugs_and_the_way_back_that_is_left` in the monitor's tests, and `tests/live_upgrade`.
