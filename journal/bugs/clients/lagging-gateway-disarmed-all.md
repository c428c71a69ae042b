# At the moment of `finalize`, one client could disarm the others' switches

- **Found by:** reading, after [the fix before it](silence-disarmed-all.md). An independent test on real processes also found that `cancel_on_disconnect` took silence for "not finalized". That was
  already mended, and its script passes.
- **Cause:** A gateway that had not heard of `finalize` said so truthfully. `keep_on_disconnect` then sent a `DeadMan` with no time, which under rules 6 disarms every client's switch.
- **Fix:** The SDKs no longer send that message. On a venue that seems not to be finalized they set the plain switch to the year 9999. That means the same under all rules, and touches no client's own switch.
- **Not chosen:** To have the gateway confirm its refusal with a quorum. Under rules 5 no executor can confirm, and the gateways that matter are those of the old releases.
- **Cost:** The engine keeps one timer for such a sender, until its plain switch is next set.
- **Test:** The shared scenario "a gateway that has not heard of `finalize` cannot make a client disarm the other clients' switches".
