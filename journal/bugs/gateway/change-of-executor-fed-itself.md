# A gateway's change of executor made the next one slow

- **Who found it:** a profile of `peak-hour`, in which 0.3.0 fell from 450,000 messages a second to 150,000 and stayed there.
- **Cause:** the gateway sent all its 80,000 logins to be checked again. The executor then lagged, and the gateway changed again.
- **Fix:** logouts have numbers, and a gateway asks for those that it missed. [peak-hour](../../peak-hour.md) has the other loops of this kind.
- **Cost:** a row of state for each logout.
- **Test:** `a_new_executor_is_asked_only_for_the_logouts_that_were_missed` of the gateway, and the simulator's `story::recovery`.
