# A new socket's first fills and book lacked a trade that its client had confirmed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** With one region 150 ms away, a client traded at a near gateway and then subscribed at a far one. The first message of
`userFills`, `l2Book` and `bbo` lacked the trade in 10 of 10 tries each. It came in the next.

**Cause.** A new connection's queries wait for all that ran before it, but these two went round that. The fills were cut back to the
gateway's newest block. And a newcomer to a book was given the message that its other subscribers had had last.

**Fix.** The snapshot keeps every fill of a block from before the subscription. Later ones stay news, since clients
ignore snapshots. The gateway's own reading of the venue's clock did not do for that: it was 80 ms late, and 10 of 10 still failed. So the host's
clock corrects it by up to 250 ms. If that is slow, the fill comes in the next message, as before. A newcomer to a book asks for the newest block, and is given the shared book once that reflects the next.

**Cost.** A subscription to a book takes a query and about a block longer, and makes its channel read the book again. `allMids`,
`activeAssetCtx` and `candle` are still read twice a second, whoever joins.

**Test.** `the_snapshot_has_the_fills_from_before_its_subscription…` and `a_newcomers_first_book_has_the_blocks…`, in
`crates/roles/hyperliquid/src/tests/`.

**What the fix brought.** If the host's clock is fast, the snapshot is cut up to 250 ms after the subscription. An independent test set it
200 ms ahead, and traded without waiting for the confirmation: 12 of 100 such fills were only in the snapshot, and none of 40 with right clocks.
No fill is lost or given twice. To bound the correction by the gateway's own distance from the leader would narrow it. That was not tried
(`known_issue_a_fast_host_cuts_a_snapshot_at_the_present`). The fix stays, since the bug showed every time at a far gateway with right clocks.
