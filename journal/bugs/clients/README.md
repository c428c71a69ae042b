# Bugs: the SDKs and the command line

| what went wrong | entry |
|---|---|
| A time that was `NaN` disarmed the switch, and in TypeScript one malformed action lost the fates of a whole batch | [nan-disarmed-the-switch](nan-disarmed-the-switch.md) |
| A chain's cancel could succeed while an order of the chain rested, if an earlier cancel of it had failed | [failed-cancel-let-the-chain-go](failed-cancel-let-the-chain-go.md) |
| A cancel with over 200 names got another key's rejection, and Python's throttles held back the wrong class | [found-by-the-shared-scenarios](found-by-the-shared-scenarios.md) |
| One client was told that a chain's cancel had succeeded, and another that it was rejected | [chains-cancel-had-two-fates](chains-cancel-had-two-fates.md) |
| `keep_on_disconnect` took silence for a venue that is not finalized, and disarmed every client's switch | [silence-disarmed-all](silence-disarmed-all.md) |
| `keep_on_disconnect` on a client that had armed nothing disarmed a dead client's switch | [unarmed-client-disarmed-all](unarmed-client-disarmed-all.md) |
| The browser example could place an order twice, and showed old prices as live | [browser-example-placed-twice](browser-example-placed-twice.md) |
| The browser example said "Not placed" of an order that rested | [browser-example-said-not-placed](browser-example-said-not-placed.md) |
| `watch --from` an old block gave the present for tickers, depth and margin | [feeds-of-the-present-took-a-first-block](feeds-of-the-present-took-a-first-block.md) |
| An owner was told that its agent's filled order never ran | [fate-of-an-agents-key](fate-of-an-agents-key.md) |
| After an outage the `candle` channel had a gap, and trades had the wrong time | [channels-after-an-outage](channels-after-an-outage.md) |
| Hyperliquid's private channels skipped the blocks by which a gateway's follower lagged | [channels-skipped-blocks](channels-skipped-blocks.md) |
| `tidewater fate` said that a resting quote never ran and never will | [fate-of-a-quote](fate-of-a-quote.md) |
| After a swap of gateways, a feed stayed on the spare, and was silent for 10 s when that froze | [feed-stayed-on-the-spare-gateway](feed-stayed-on-the-spare-gateway.md) |
| A subscription "from now" that began in an outage skipped a block of fills | [from-now-skipped-a-block](from-now-skipped-a-block.md) |
| A cancel expired at a gateway that could not reach the workers, while two others were well | [in-doubt-went-to-the-same-gateway](in-doubt-went-to-the-same-gateway.md) |
| One `approveAgent` hung the Python SDK's `watch_blocks` for ever | [python-could-not-read-a-block](python-could-not-read-a-block.md) |
| With over 1,000 quotes, a list of open orders lacked whole ladders, or had them twice | [requoted-ladders-missing-or-twice](requoted-ladders-missing-or-twice.md) |
| The documented retry with `--key` exited 1 for a message that had run | [retry-with-key-was-another-message](retry-with-key-was-another-message.md) |
| Behind a load balancer, the SDKs stayed with a gateway that was cut off | [stayed-behind-a-balancer](stayed-behind-a-balancer.md) |
| A cancel that had run was reported as `Unknown`, with no fault | [chain-cancel-was-unknown](chain-cancel-was-unknown.md) |
| The JSON API called a market unknown just after it had told of its listing | [new-market-was-unknown](new-market-was-unknown.md) |
| Both SDKs closed the second gateway while orders rested | [second-gateway-closed-while-orders-rested](second-gateway-closed-while-orders-rested.md) |
| Small false answers of the command line, the JSON API and the SDKs | [small-things-in-the-clients](small-things-in-the-clients.md) |
| A private subscription that was made in an outage never began | [subscription-in-an-outage](subscription-in-an-outage.md) |
| After a short network cut, subscriptions failed for good | [subscriptions-failed-after-a-cut](subscriptions-failed-after-a-cut.md) |
| A client stayed with two gateways that had no blocks, while a third was well | [two-gateways-with-no-blocks](two-gateways-with-no-blocks.md) |
| A subscription "from now" replayed the venue's whole past | [watch-from-now-replayed-the-past](watch-from-now-replayed-the-past.md) |
| Orders outlived a dead maker despite cancel on disconnect | [orders-escaped-cancel-on-disconnect](orders-escaped-cancel-on-disconnect.md) |
| A chain's cancel succeeded, and an order of the chain was filled | [chain-cancel-missed-an-order](chain-cancel-missed-an-order.md) |
| A chain's cancel was `Refused` though it removed the order, or had run while the order rested | [chain-cancel-had-a-false-fate](chain-cancel-had-a-false-fate.md) |
| After a failover, a client read a state from before its own confirmed write | [read-went-back-after-a-failover](read-went-back-after-a-failover.md) |
| A connected maker's switch fired after one lost renewal | [live-makers-switch-fired](live-makers-switch-fired.md) |
| With the relays or the store down, a client that read kept closing its trading connections | [failed-reads-closed-trading-connections](failed-reads-closed-trading-connections.md) |
| With one region silent, a command said that no gateway was serving | [silent-region-used-up-the-patience](silent-region-used-up-the-patience.md) |
| A burst of public reads failed at a healthy venue | [busy-header-threw-an-answer-away](busy-header-threw-an-answer-away.md) |
| The trading page hid stops, and kept a false list after an outage or a restore | [trading-page-showed-a-false-list](trading-page-showed-a-false-list.md) |
| After one missed renewal, cancel on disconnect barred orders for minutes | [missed-renewal-barred-orders](missed-renewal-barred-orders.md) |
| A retry's outcome did not name the unlisted symbol | [retry-lost-an-unlisted-symbol](retry-lost-an-unlisted-symbol.md) |
| A retry got its outcome without the mark `duplicate` | [retry-was-not-called-a-duplicate](retry-was-not-called-a-duplicate.md) |
| Another gateway told a new connection that a listed market did not exist | [new-market-unknown-at-another-gateway](new-market-unknown-at-another-gateway.md) |
| A new connection to Hyperliquid's API read from before a confirmed trade | [link-read-from-before-its-connection](link-read-from-before-its-connection.md) |
| A book's snapshot was older than the ticker just before it | [book-older-than-a-ticker](book-older-than-a-ticker.md) |
| The trading page said "may have run" for ever | [page-asked-again-for-ever](page-asked-again-for-ever.md) |
| An SDK left a sound gateway because its own process had paused | [own-pause-blamed-on-the-gateway](own-pause-blamed-on-the-gateway.md) |
| A Hyperliquid client that hung up got its entry without its stop | [hang-up-left-half-a-request](hang-up-left-half-a-request.md) |
| A new subscription over the limit could wait for ever, and say nothing | [new-subscription-waited-at-the-limit](new-subscription-waited-at-the-limit.md) |
| `place --within-ms` was spent before the order was sent | [deadline-ran-during-a-query](deadline-ran-during-a-query.md) |
| With every relay lost, a subscriber kept changing its second gateway | [spare-changed-while-no-gateway-could-read](spare-changed-while-no-gateway-could-read.md) |
| After an outage, a subscription over the limit still waited for ever | [subscription-waited-at-the-limit-after-an-outage](subscription-waited-at-the-limit-after-an-outage.md) |
| After a failover, a book that was awaited briefly at a time never got its snapshot | [polled-book-never-got-its-snapshot](polled-book-never-got-its-snapshot.md) |
| After a failover, a read could be older than a margin feed's update | [read-older-than-a-margin-update](read-older-than-a-margin-update.md) |
| A chain's cancel that was rejected as `Ambiguous` was called unknown | [ambiguous-chain-cancel-was-unknown](ambiguous-chain-cancel-was-unknown.md) |
| Just after a failover, Python's refusal hid why a message was invalid | [refusal-hid-why-it-was-invalid](refusal-hid-why-it-was-invalid.md) |
| Another client was told that a chain's cancel had run while an order rested | [half-done-cancel-had-run](half-done-cancel-had-run.md) |
| The trading page placed an order when Enter was pressed to log in | [enter-placed-an-order](enter-placed-an-order.md) |
| Orders outlived a cancel-all, with keys from the repository's own recipe | [recipes-keys-did-not-rise](recipes-keys-did-not-rise.md) |
| A living client kept a dead one's orders on the book | [living-client-kept-a-dead-ones-orders](living-client-kept-a-dead-ones-orders.md) |
| A client learned too late that its gateway was cut off | [slow-pings-made-failover-late](slow-pings-made-failover-late.md) |
| A cancel that was made just after the machine woke had expired already | [cancel-after-a-sleep-expired](cancel-after-a-sleep-expired.md) |
| The cancel of a chain succeeded, and the agent's order at its root then filled | [cancel-many-left-an-agents-order](cancel-many-left-an-agents-order.md) |
| One failed signature logged a TypeScript sender out for good | [failed-signature-logged-a-sender-out](failed-signature-logged-a-sender-out.md) |
| At the moment of `finalize`, one client could disarm the others' switches | [lagging-gateway-disarmed-all](lagging-gateway-disarmed-all.md) |
| A public certificate locked out the Python and TypeScript clients that trust `ca.pem` | [public-certificate-locked-clients-out](public-certificate-locked-clients-out.md) |
| One form ended the whole page | [screen-one-form-ended-the-page](screen-one-form-ended-the-page.md) |
| A stop that had fired showed a price 5% from its fill | [screen-showed-a-stops-limit-as-its-price](screen-showed-a-stops-limit-as-its-price.md) |
| The screen never told of fills during a break in the connection | [screen-skipped-fills-in-a-break](screen-skipped-fills-in-a-break.md) |
| On the screen, a changed stop traded beside its successor | [screen-stops-traded-twice](screen-stops-traded-twice.md) |
| On a phone, a tap on a message pressed Cancel all | [screen-tap-went-through-a-message](screen-tap-went-through-a-message.md) |
| On a translated page, the button said Buy and placed a sell | [screen-translated-buy-sold](screen-translated-buy-sold.md) |
| Orders from before a cancel-all were placed after it, and others 35 s after the call | [waiting-orders-outlived-a-cancel-all](waiting-orders-outlived-a-cancel-all.md) |
| A dead MCP server's fence cancelled a stop-loss that another had confirmed | [mcp-fence-cancelled-a-stop](mcp-fence-cancelled-a-stop.md) |
| An MCP order id ran again after the grant had moved, or after `not_authorised` | [mcp-id-ran-again-after-the-grant-moved](mcp-id-ran-again-after-the-grant-moved.md) |
| An MCP order id filled twice while the archive follower was down | [mcp-id-ran-twice-without-the-archive](mcp-id-ran-twice-without-the-archive.md) |
| A repeated MCP call ran after its cancel, or over 10 s after it was made | [mcp-repeat-outlived-its-cancel](mcp-repeat-outlived-its-cancel.md) |
| What a client had sent only to its second gateway was never sent again | [second-gateways-messages-were-not-watched](second-gateways-messages-were-not-watched.md) |
| A client stayed at a frozen gateway if its second was judged slow | [stayed-at-a-frozen-gateway-beside-a-slow-one](stayed-at-a-frozen-gateway-beside-a-slow-one.md) |
| After a long outage, a page took up to 20 s to reach a healthy venue | [browser-stayed-away-after-an-outage](browser-stayed-away-after-an-outage.md) |
| Closing a subscription in an outage did not end its loop | [closed-subscription-went-on-waiting](closed-subscription-went-on-waiting.md) |
| A cancel-all in a long list stopped the orders that followed it | [lists-cancel-all-stopped-later-orders](lists-cancel-all-stopped-later-orders.md) |
| A cancel of over 200 names said `Swept(0)` when it had removed 200 orders | [long-chains-cancel-counted-too-few](long-chains-cancel-counted-too-few.md) |
| After a lost link, fates ended as unknown on a healthy venue | [look-ups-crowded-out-fates-and-reads](look-ups-crowded-out-fates-and-reads.md) |
| One malformed login made the TypeScript SDK drop its connections for 10 s | [malformed-login-dropped-every-sender](malformed-login-dropped-every-sender.md) |
| `close_position` said `filled` and left part of a very large position | [mcp-close-left-part-of-a-position](mcp-close-left-part-of-a-position.md) |
| A message that had been sent again was still shown as not having run | [retrying-message-had-run](retrying-message-had-run.md) |
| Connecting again chose the owner's first account, and replaced its good keys | [screen-blank-number-replaced-good-keys](screen-blank-number-replaced-good-keys.md) |
| A click on the book turned a stop into a stop-limit | [screen-click-made-a-stop-limit](screen-click-made-a-stop-limit.md) |
| The crash's story gave the worst fill as the price | [screen-crash-story-gave-the-worst-fill](screen-crash-story-gave-the-worst-fill.md) |
| After Disconnect, another tab still traded the account | [screen-disconnect-left-a-tab](screen-disconnect-left-a-tab.md) |
| Enter on Reduce only sent the order without it | [screen-enter-skipped-reduce-only](screen-enter-skipped-reduce-only.md) |
| Escape did not stop a login by key file | [screen-escape-did-not-stop-a-login](screen-escape-did-not-stop-a-login.md) |
| The estimate was wrong in three cases | [screen-estimate-was-wrong](screen-estimate-was-wrong.md) |
| The page gave up for good in an outage, or without site data | [screen-gave-up-in-an-outage](screen-gave-up-in-an-outage.md) |
| Outcomes had the wrong colour, or said too little | [screen-outcomes-misled](screen-outcomes-misled.md) |
| A stop for part of a position closed more than its size if it fired as it was amended | [screen-partial-stop-closed-too-much](screen-partial-stop-closed-too-much.md) |
| Enter in the list of markets opened `WIF-PERP` for `IF-PERP` | [screen-search-opened-another-market](screen-search-opened-another-market.md) |
| Some states were not shown, or outlasted their cause | [screen-states-were-not-shown](screen-states-were-not-shown.md) |
| Over a slow path, the Rust SDK never learnt that an upgrade was final | [slow-path-never-learnt-of-finalize](slow-path-never-learnt-of-finalize.md) |
| A state's `subscribe` threw when React called it | [subscribe-was-unbound](subscribe-was-unbound.md) |
| A read of a block that was being made again blamed the gateways | [unreadable-block-blamed-the-gateways](unreadable-block-blamed-the-gateways.md) |
