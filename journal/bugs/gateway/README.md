# Bugs: gateways, feeds and queries

| what went wrong | entry |
|---|---|
| A sound gateway called a cancel unavailable as it was about to send it again | [resent-cancel-was-unavailable](resent-cancel-was-unavailable.md) |
| At a gateway with a follower, an audit showed a market as open after its halt's outcome | [audit-missed-a-halt](audit-missed-a-halt.md) |
| A look-up said `Unseen` of a key whose outcome had been given | [late-answer-passed-for-confirmed](late-answer-passed-for-confirmed.md) |
| A minted key with 10,000 connections kept its owner from logging in to revoke it | [agent-locked-its-owner-out](agent-locked-its-owner-out.md) |
| A gateway that was cut off answered queries from the past | [answers-from-the-past](answers-from-the-past.md) |
| Two copies of a key could both lack the mark `duplicate` | [mark-was-guessed](mark-was-guessed.md) |
| A new agent ended the other agents' feeds of fills | [new-agent-ended-other-feeds](new-agent-ended-other-feeds.md) |
| Retiring one key stopped a large client's cancels | [cancel-waited-for-all-logins](cancel-waited-for-all-logins.md) |
| Cancels waited so long for a frozen worker that a timing test could fail by chance | [cancels-waited-for-a-frozen-worker](cancels-waited-for-a-frozen-worker.md) |
| A gateway's change of executor made the next one slow, for good | [change-of-executor-fed-itself](change-of-executor-fed-itself.md) |
| Ended subscriptions blocked their owner's and all visitors' reads for minutes | [dead-queries-blocked-reads](dead-queries-blocked-reads.md) |
| Outcomes came without their details when a gateway changed its executor | [details-lost-in-a-failover](details-lost-in-a-failover.md) |
| `operator disconnect` missed a gateway whose links were down for a moment | [disconnect-was-lost](disconnect-was-lost.md) |
| A client that sent a mint and hung up halved the rate of blocks | [dropped-mint-slowed-takes](dropped-mint-slowed-takes.md) |
| A feed was refused for an account, grant or market that the client had just been given | [feed-refused-by-a-follower](feed-refused-by-a-follower.md) |
| The `Goodbye` after a logout had none of the documented prefixes | [goodbye-prefix](goodbye-prefix.md) |
| At a public gateway the `Headers` feed stopped for good after a failover | [headers-feed-at-public-gateways](headers-feed-at-public-gateways.md) |
| Over HTTP, one public read made a connection forget its outcomes | [http-forgot-its-outcomes](http-forgot-its-outcomes.md) |
| A block of over 64 MiB cost a gateway its link | [large-block-cost-a-link](large-block-cost-a-link.md) |
| A feed update that took over a second to arrive was never delivered | [large-update-never-arrived](large-update-never-arrived.md) |
| A gateway went back to an executor that was cut off and three blocks behind | [last-resort-was-cut-off](last-resort-was-cut-off.md) |
| A gateway stayed with a limping executor for longer than a fault excuses | [limping-executor-left-too-late](limping-executor-left-too-late.md) |
| When an epoch began, outcomes named a block that never existed | [outcome-names-no-block](outcome-names-no-block.md) |
| A gateway that is paused again and again closes its quiet JSON clients as `busy:` | [pauses-close-quiet-json-clients](pauses-close-quiet-json-clients.md) |
| A query lacked an outcome that a look-up had just given | [query-missed-a-looked-up-outcome](query-missed-a-looked-up-outcome.md) |
| A replaced key logged in at a gateway that had just woken from a freeze | [replaced-key-logged-in-after-a-freeze](replaced-key-logged-in-after-a-freeze.md) |
| A gateway that was being restarted refused a busy client's last messages | [restart-refused-busy-clients](restart-refused-busy-clients.md) |
| After a restore, an SDK's old sender could act as another key of the same client | [sender-acted-as-another-key](sender-acted-as-another-key.md) |
| On SIGTERM a gateway dropped the verdicts of a client that kept sending | [sigterm-dropped-verdicts](sigterm-dropped-verdicts.md) |
| A stopping gateway did not answer orders posted over Hyperliquid's socket | [stop-dropped-socket-replies](stop-dropped-socket-replies.md) |
| A stopped gateway never answered an order with a `cloid` that was in doubt | [stopped-gateway-left-an-order-unanswered](stopped-gateway-left-an-order-unanswered.md) |
| A gateway that was stopped with no quorum exited without a `Goodbye` | [stopped-with-no-goodbye](stopped-with-no-goodbye.md) |
| A gateway's trial moved it to a spare that was slower than the worker that it left | [trial-chose-a-slower-spare](trial-chose-a-slower-spare.md) |
| One visitor's replays kept a trader's feed from resuming | [visitor-starved-a-feed](visitor-starved-a-feed.md) |
| All gateways picked the same spare in each other region | [spare-links-piled-up](spare-links-piled-up.md) |
| A margin feed missed what its first block did | [margin-missed-its-first-block](margin-missed-its-first-block.md) |
| One trader's read ended all seven primaries | [one-read-ends-every-primary](one-read-ends-every-primary.md) |
| A replaced key was shown its account's later blocks | [replaced-key-is-shown-later-blocks](replaced-key-is-shown-later-blocks.md) |
| Forty unread WebSockets held 3.2 GB of a gateway | [unread-websockets-fill-the-gateway](unread-websockets-fill-the-gateway.md) |
| The JSON history hid a rejected order's terms | [rejected-order-is-null-in-json](rejected-order-is-null-in-json.md) |
| Each HTTP connection or WebSocket could hold a deep book | [half-written-replies](half-written-replies.md) |
| Thousands of TLS hellos kept logins out | [hellos-kept-logins-out](hellos-kept-logins-out.md) |
| Snapshots and pages lacked what the client had just been told | [reads-missed-the-open-block](reads-missed-the-open-block.md) |
| A read on another connection missed a confirmed write | [another-connection-read-the-past](another-connection-read-the-past.md) |
| A second retry was not marked as a duplicate | [second-retry-was-not-a-duplicate](second-retry-was-not-a-duplicate.md) |
| Waits for the open block held up look-ups and long reads | [waits-for-the-open-block-went-too-far](waits-for-the-open-block-went-too-far.md) |
| With nearly full disks, a mass quote was called malformed and pulled nothing | [full-disks-called-a-quote-malformed](full-disks-called-a-quote-malformed.md) |
| A gateway in a region that could not send said that it was well | [mute-gateway-said-it-was-well](mute-gateway-said-it-was-well.md) |
| Clients came back to a region that could not send, and their pings delayed the rest | [clients-came-back-to-a-mute-region](clients-came-back-to-a-mute-region.md) |
| Gateways left a relay together, for a lag that nobody would notice | [relays-were-left-in-herds](relays-were-left-in-herds.md) |
| Several copies of a key lacked the mark `duplicate`, or none did | [several-copies-or-none-were-unmarked](several-copies-or-none-were-unmarked.md) |
| A new `depth` feed froze for ever after an outage, with no error | [new-depth-feed-froze](new-depth-feed-froze.md) |
| A key that was sent once was marked `duplicate` | [copy-that-ran-was-marked](copy-that-ran-was-marked.md) |
| Outcomes are slower after a region is lost | [region-loss-got-slower](region-loss-got-slower.md) |
| When four replicas died together, a read got a 500 that no SDK retries | [dead-nodes-last-blocks-failed-a-read](dead-nodes-last-blocks-failed-a-read.md) |
| A retry of a key that had run was throttled | [retry-of-a-key-that-had-run-was-throttled](retry-of-a-key-that-had-run-was-throttled.md) |
| While commits took over a second, keys from right clocks got `KeyInFuture` | [right-clock-was-in-the-future](right-clock-was-in-the-future.md) |
| Every seal waited for a busy gateway's queues to be empty | [watermarks-waited-for-empty-queues](watermarks-waited-for-empty-queues.md) |
