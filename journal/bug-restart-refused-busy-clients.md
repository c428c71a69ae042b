# A gateway that was being restarted refused a busy client's last messages

**Found by** `workloads/rolling-restart.toml`, in which no request may fail. 25,070 of the makers' did. The fix for
[dropped verdicts](bug-sigterm-dropped-verdicts.md) had caused it.

**Cause.** From 0.8 s after SIGTERM, new copies were refused as `Unavailable` until the client's last had been answered.
A refusal is final for a client that does not retry, while a copy that crosses a `Goodbye` is sent again.

**Fix.** Those copies are left unanswered, as if they had crossed the `Goodbye`. Only if that is more than 0.3 s away are
they refused, so that the gateway is never silent for long.

**Still open.** That mended a lighter copy of the workload. At its full rate about 28,000 copies are still refused, which
is 0.3 s of each gateway's makers. The cause is not traced.

**Cost.** They wait for about one block before the client moves.

**Tests.** `a_draining_gateway_fails_no_copy_of_a_busy_client_whose_last_are_answered_in_time`, and the test beside it.
