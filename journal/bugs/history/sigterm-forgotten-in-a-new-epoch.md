# A node that got SIGTERM as an epoch began never exited

**Found by** an independent check of clients' records, by a model that had not written the code.

**How it showed.** Workers and a gateway that were stopped during `set-clock` logged "draining" and "starting afresh", and
ran on.

**Cause.** A node replaces its own process for a new epoch, and the new one knew nothing of the signal.

**Fix.** It exits with 0 instead, if the signal has come or comes meanwhile.

**Cost.** None.

**Test.** `a_venue_that_was_started_a_year_ahead_says_so_and_one_command_corrects_it`. It failed without the fix.
