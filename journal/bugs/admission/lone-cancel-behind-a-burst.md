# A lone cancel was throttled behind a burst that a frozen gateway had not read

**Found by** an independent test of admission, by a model that had not written it.

**How it showed.** A gateway froze for 3.3 s. A holder sent a burst, and 2.3 s later one cancel, which was throttled in two
tries of three.

**Cause.** All of a backlog counted as sent when the pause began. The gateway's ration counted it all as sent when it was
read.

**Fix.** After a pause of over 1 s, a sender's copies count as far apart as their keys' times, within the pause. Only
differences are used, so a fast clock does no harm. Rations go by that time too.

**Cost.** A sender can spread a burst over the pause by its keys' times. That gains it the share that it had in the pause.

**Tests:** the gateway's `a_lone_cancel_is_told_from_an_old_burst_that_it_lay_unread_behind`, and admission's
`a_lone_cancel_runs_though_it_lay_unread_behind_an_old_burst`.

**Left.** Keys that were made long before they were sent say nothing, and count at the pause's start.
