# Bugs: clocks and reopening

Since 0.4.0 [the clock never goes back](../../clock-never-goes-back.md), and [a seal says each outage](../../outage-in-the-seal.md).
The code and tests of the fixes to set-backs went with them, but for what reads stored history.

| what went wrong | entry |
|---|---|
| After a cold start on slow clocks, cancel-alls are rejected while orders run | [cancel-alls-rejected-after-a-cold-start](cancel-alls-rejected-after-a-cold-start.md) |
| After the clock was set back, cancel-many could not cancel resting orders | [cancel-many-after-set-back](cancel-many-after-set-back.md) |
| Two hosts that booted in 1970 prevented a cold start | [clock-before-2000-shut-a-node-out](clock-before-2000-shut-a-node-out.md) |
| `--within-ms` and the SDKs' time were out by up to 500 ms | [deadlines-followed-the-local-clock](deadlines-followed-the-local-clock.md) |
| After a partition the venue's clock was seconds behind, and honest keys were from the future | [dropped-anchors-set-the-clock-back](dropped-anchors-set-the-clock-back.md) |
| An outage had no reopening if a takeover dropped the seal that said it | [dropped-seal-hid-an-outage](dropped-seal-hid-an-outage.md) |
| A key that ran before its time ran again after `set-clock` | [early-key-ran-twice](early-key-ran-twice.md) |
| A cancel that had expired ran after a forced start | [expired-cancel-ran-after-a-forced-start](expired-cancel-ran-after-a-forced-start.md) |
| After the clock was set back, paging `userFillsByTime` skipped every later fill | [fills-by-time-after-set-back](fills-by-time-after-set-back.md) |
| After `set-clock` put the clock back, one old reading kept a gateway hours ahead | [gateway-believed-one-reading](gateway-believed-one-reading.md) |
| Putting the hosts' clocks back by a few seconds stopped trading | [gateway-clock-stayed-ahead](gateway-clock-stayed-ahead.md) |
| After `set-clock`, a restarted gateway could hear the old time from an executor | [gateway-heard-the-old-clock](gateway-heard-the-old-clock.md) |
| A gateway that started during an outage took the last block for the present | [gateway-started-in-an-outage](gateway-started-in-an-outage.md) |
| A key that was made during an outage was called expired, and ran after `set-clock` | [key-of-an-outage-ran-after-expiry](key-of-an-outage-ran-after-expiry.md) |
| After `set-clock`, a cold start had no reopening | [no-reopening-while-easing](no-reopening-while-easing.md) |
| One replica that heard late held every take back, and at 1 s made most of them `late` | [one-late-clock-held-every-take](one-late-clock-held-every-take.md) |
| A link that was slow one way put a gateway's clock ahead of the venue's | [one-way-delay-put-a-gateway-ahead](one-way-delay-put-a-gateway-ahead.md) |
| Some outages had no reopening, and stale quotes were hit at once | [outage-without-a-reopening](outage-without-a-reopening.md) |
| After the clock was set back, pages by time left out rows and said that they were complete | [pages-after-set-back](pages-after-set-back.md) |
| A primary that woke from a pause advised `set-clock`, and stamps ran ahead | [pause-looked-like-wrong-clocks](pause-looked-like-wrong-clocks.md) |
| A second `set-clock` to an earlier time was undone at once | [second-set-back-was-undone](second-set-back-was-undone.md) |
| While a shard had no quorum of workers its makers' quotes were hit, and no reopening followed | [shard-without-workers-had-no-reopening](shard-without-workers-had-no-reopening.md) |
| The simulator's operator kept the true time after the venue's clock went back | [simulated-operator-kept-true-time](simulated-operator-kept-true-time.md) |
| One replica's clock, while it was being put right, put the venue ahead | [slewed-leader-put-the-venue-ahead](slewed-leader-put-the-venue-ahead.md) |
| A cold start by six, with three clocks behind, traded unasked after an outage of an hour | [split-clocks-hid-a-long-outage](split-clocks-hid-a-long-outage.md) |
| No reopening followed a stall of every executor | [stalled-executors-had-no-reopening](stalled-executors-had-no-reopening.md) |
| A restore, a forced start and `up` followed wrong clocks however far | [starts-followed-wrong-clocks](starts-followed-wrong-clocks.md) |
| After a restore that undid a clock that was ahead, the store was taken for a drill's | [store-refused-after-a-fast-clock](store-refused-after-a-fast-clock.md) |
| After two set-backs, `set-clock` could not go below the first one's time | [third-set-back-was-undone](third-set-back-was-undone.md) |
| After the clock was set back, `trace` and the operator's `fate` said that keys which ran never had | [trace-after-set-back](trace-after-set-back.md) |
| `set-clock` expired just after a restore | [wall-clock-told-after-a-restore](wall-clock-told-after-a-restore.md) |
| A venue that had once been restored stayed shut after a forced start | [forced-start-kept-an-old-restores-plan](forced-start-kept-an-old-restores-plan.md) |
