# A fault returned before it was in force

**Found by** a review of the tests that fail by chance, by a model that had not written them.

**How it showed.** With SIGSTOP made 300 ms late, four tests failed. `harm` was only reasoned about.

**Cause.** `harm` wrote to a pipe and returned. The page's test and the audit only sent SIGSTOP. `bench` recorded both kinds of fault as
surely in force from then.

**Fix.** A node writes a byte to its launcher once each of its threads obeys. Every sender of SIGSTOP that relies on it waits for the
kernel's report. `bench` waits too, but no longer than the fault's scheduled end.

**Cost.** `bench` counts a fault as surely in force from a little later. A node of 0.6.0 sends no receipt, so `harm` cannot be used on one.

**Test.** `a_harm_is_not_in_force_while_a_node_has_yet_to_read_it`.
