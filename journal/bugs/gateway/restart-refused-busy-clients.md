# A gateway that was being restarted refused a busy client's last messages

**Found by** `workloads/rolling-restart.toml`, in which no request may fail. 25,070 of the makers' did. The fix for
[dropped verdicts](sigterm-dropped-verdicts.md) had caused it.

**Cause.** From 0.8 s after SIGTERM, new copies were refused as `Unavailable` until the client's last had been answered.
A refusal is final for a client that does not retry, while a copy that crosses a `Goodbye` is sent again.

Withholding those copies for up to 0.3 s mended only a part. A client that is sent away calls its nearest gateway
first, which is the one that is stopping. That let it log in again, and it brought its traffic back, again and again,
until the 0.3 s were over and all of it was refused. A login had to fit between two steps of the drain, so a busy
machine hid this, and an idle one showed it.

Withheld cancels also waited for the client's last take, about 100 ms, which broke the workload's bound on their p99.

**Fix.** A stopping gateway answers a new connection's login with `Goodbye`. It withholds orders first, and cancels only
once those have had time to finish. The 0.3 s count from when withholding began, leave out pauses of the gateway, and
grow with the venue's round trip.

**Cost.** A busy client's orders wait for about 130 ms before it moves, and its cancels for up to one commit.

**Tests.** In the gateway's `failover.rs`: `a_client_that_a_draining_gateway_sent_away_cannot_log_in_there_again`,
`a_draining_gateway_keeps_no_cancel_waiting_for_a_clients_last_orders` and `a_drain_that_runs_late_or_is_paused…`. Each
was seen to fail without the fix.
