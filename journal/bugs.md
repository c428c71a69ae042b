# Bugs

Each entry says who found the bug, how it showed, its cause, its fix and its test. The
[README](../README.md#known-issues) lists those that are still open.

| what went wrong | entry |
|---|---|
| A host that missed a change of the number of workers exited in a loop | [absent-host-after-resharding](bug-absent-host-after-resharding.md) |
| One `clearinghouseState` mixed two marks | [account-at-two-marks](bug-account-at-two-marks.md) |
| An acknowledged order survived a cancel-all that was sent after its ack | [acknowledged-order-survives-cancel-all](bug-acknowledged-order-survives-cancel-all.md) |
| A minted key with 10,000 connections kept its owner from logging in to revoke it | [agent-locked-its-owner-out](bug-agent-locked-its-owner-out.md) |
| An agent could build a position of any size past its grant's limit | [agent-passes-position-limit](bug-agent-passes-position-limit.md) |
| An agent could see the owner's take before it ran | [agent-saw-the-owners-take](bug-agent-saw-the-owners-take.md) |
| An amendment's `origSz` differed between the open orders and history | [amendment-had-two-sizes](bug-amendment-had-two-sizes.md) |
| An agent's amendment revived a queued order that the owner had cancelled | [amendment-revives-cancelled-order](bug-amendment-revives-cancelled-order.md) |
| A gateway that was cut off answered queries from the past | [answers-from-the-past](bug-answers-from-the-past.md) |
| A change of region swapped an archive with a plain follower, which deleted the old blocks | [archive-swapped-by-a-region](bug-archive-swapped-by-a-region.md) |
| On a loaded machine the long audit breaks service promises | [audit-on-a-loaded-machine](bug-audit-on-a-loaded-machine.md) |
| The audit passed any transfer of up to a tick a lot between the two sides of a forced fill | [audit-passes-forced-fees](bug-audit-passes-forced-fees.md) |
| The audit called a take out of turn whose stamp was later than its commit | [audit-trusted-a-stamp-past-its-commit](bug-audit-trusted-a-stamp-past-its-commit.md) |
| A backup taken during the upgrade got a snapshot of an empty venue | [backup-during-upgrade](bug-backup-during-upgrade.md) |
| `backup` copied what a replaced replica had left on the host | [backup-of-a-replica-that-had-left](bug-backup-of-a-replica-that-had-left.md) |
| The backup of a lagging replica could lack the last answers | [backup-of-lagging-replica](bug-backup-of-lagging-replica.md) |
| `backup` exited 0 on a backup that held no block | [backup-of-no-block](bug-backup-of-no-block.md) |
| A node with an empty cluster file, authority or key was restarted for ever | [bad-file-restarts-for-ever](bug-bad-file-restarts-for-ever.md) |
| A modify that was rejected for its tick or lot left the old order live | [bad-modify-left-old-order](bug-bad-modify-left-old-order.md) |
| A node with a bad sector never came back if it had missed an epoch, or while clocks were wrong | [bad-sector-and-missed-epoch](bug-bad-sector-and-missed-epoch.md) |
| Six replicas wait for a seventh that has a bad sector, and it waits for them | [bad-sector-in-the-seventh](bug-bad-sector-in-the-seventh.md) |
| A bad sector in a log stopped its node at each start | [bad-sector-stopped-each-start](bug-bad-sector-stopped-each-start.md) |
| When two markets jumped together, a bankrupt account was closed against another, and the fund or a bystander paid | [bankrupt-closed-against-bankrupt](bug-bankrupt-closed-against-bankrupt.md) |
| A flood of costly takes made shares swing by a quarter, and left the venue off its capacity | [bills-made-shares-swing](bug-bills-made-shares-swing.md) |
| What a holder's earlier messages cost got copies within its floor throttled | [bills-throttled-within-the-floor](bug-bills-throttled-within-the-floor.md) |
| The browser example could place an order twice, and showed old prices as live | [browser-example-placed-twice](bug-browser-example-placed-twice.md) |
| The browser example said "Not placed" of an order that rested | [browser-example-said-not-placed](bug-browser-example-said-not-placed.md) |
| A builder's fee was accepted, and never charged | [builders-fee-was-never-charged](bug-builders-fee-was-never-charged.md) |
| A holder that pauses, and then bursts at every replica, gets over its share | [burst-at-every-replica](bug-burst-at-every-replica.md) |
| Cancel-alls that found nothing stopped the venue for 3 s | [cancel-all-scans](bug-cancel-all-scans.md) |
| A cancel-all stopped orders that were sent after its outcome | [cancel-all-trusted-stamps](bug-cancel-all-trusted-stamps.md) |
| After a cold start on slow clocks, cancel-alls are rejected while orders run | [cancel-alls-rejected-after-a-cold-start](bug-cancel-alls-rejected-after-a-cold-start.md) |
| After the clock was set back, cancel-many could not cancel resting orders | [cancel-many-after-set-back](bug-cancel-many-after-set-back.md) |
| A cancel was told that a key would never run, and the key withdrew money | [cancel-of-a-withdrawal](bug-cancel-of-a-withdrawal.md) |
| `tidewater cancel KEY KEY` exited 0 and left an agent's orders live | [cancel-of-several-keys](bug-cancel-of-several-keys.md) |
| A Hyperliquid cancel could run after its `expiresAfter` | [cancel-ran-after-it-expired](bug-cancel-ran-after-it-expired.md) |
| Retiring one key stopped a large client's cancels | [cancel-waited-for-all-logins](bug-cancel-waited-for-all-logins.md) |
| Cancels waited so long for a frozen worker that a timing test could fail by chance | [cancels-waited-for-a-frozen-worker](bug-cancels-waited-for-a-frozen-worker.md) |
| A backfill of candles through ccxt skipped all but the last 1,000 | [candle-backfill-skipped](bug-candle-backfill-skipped.md) |
| Gateways gave different days and candles, with no mark, if one index lacked blocks | [candles-over-a-gap](bug-candles-over-a-gap.md) |
| A certificate could be that of another message with the same key | [certificate-of-a-reused-key](bug-certificate-of-a-reused-key.md) |
| A fast chain of amendments outlived its cancel | [chain-outlived-its-cancel](bug-chain-outlived-its-cancel.md) |
| After an outage the `candle` channel had a gap, and trades had the wrong time | [channels-after-an-outage](bug-channels-after-an-outage.md) |
| Hyperliquid's private channels skipped the blocks by which a gateway's follower lagged | [channels-skipped-blocks](bug-channels-skipped-blocks.md) |
| Clearing four million dead orders took longer than the time allowed for it, and everyone's cancels waited | [clearing-outran-the-executors](bug-clearing-outran-the-executors.md) |
| A trader could give its equity away before the hour's funding reached it | [closing-ahead-of-funding](bug-closing-ahead-of-funding.md) |
| `fault-kill-all` breaks `stalled`, since loading and replaying take about a second | [cold-start-takes-a-second](bug-cold-start-takes-a-second.md) |
| A cold start waited for a snapshot that only a seal would bring | [cold-start-waits-for-a-seal](bug-cold-start-waits-for-a-seal.md) |
| A cold start waited for two workers, and did not say so | [cold-start-waits-for-two-workers](bug-cold-start-waits-for-two-workers.md) |
| An amendment that completed its order at once was listed as `lapsed` | [complete-amendment-was-lapsed](bug-complete-amendment-was-lapsed.md) |
| An old archive's files brought undone deposits and withdrawals back | [copied-pieces-of-an-undone-chain](bug-copied-pieces-of-an-undone-chain.md) |
| A flood of costly takes was admitted in surges, at over twice its share | [costly-takes-in-surges](bug-costly-takes-in-surges.md) |
| A worker that read a damaged batch exited with 78, so systemd never restarted it | [damaged-batch-exits-78](bug-damaged-batch-exits-78.md) |
| One damaged piece of input in the store left a lost venue with no backup | [damaged-input-blocked-a-backup](bug-damaged-input-blocked-a-backup.md) |
| Damage to both a piece's version and its table stopped its node for good | [damaged-version-and-table](bug-damaged-version-and-table.md) |
| One flipped bit in a piece's version stopped its replica for good | [damaged-version-stops-a-replica](bug-damaged-version-stops-a-replica.md) |
| Orders that were already cancelled set the funding rate | [dead-orders-set-funding](bug-dead-orders-set-funding.md) |
| Ended subscriptions blocked their owner's and all visitors' reads for minutes | [dead-queries-blocked-reads](bug-dead-queries-blocked-reads.md) |
| `--within-ms` and the SDKs' time were out by up to 500 ms | [deadlines-followed-the-local-clock](bug-deadlines-followed-the-local-clock.md) |
| A leader that hears nobody, and limps, is not replaced | [deaf-leader-that-limps](bug-deaf-leader-that-limps.md) |
| A debt run up by batches left its holder without cancels | [debt-of-batches-outlives-its-level](bug-debt-of-batches-outlives-its-level.md) |
| A debt run up at a high level left its holder without cancels at a low one | [debt-outlived-its-level](bug-debt-outlived-its-level.md) |
| A debtor could lose what it owed to a friend | [debtor-loses-its-debt-to-a-friend](bug-debtor-loses-its-debt-to-a-friend.md) |
| When deleveraging took more than one block, a hedged account could spend profit that was about to be taken back | [delayed-deleveraging](bug-delayed-deleveraging.md) |
| Rounding to a tick, or a deficit from funding, closed positions further from the mark than their market had moved | [deleveraging-past-the-move](bug-deleveraging-past-the-move.md) |
| ccxt showed a delisted market as active | [delisted-market-was-active](bug-delisted-market-was-active.md) |
| Outcomes came without their details when a gateway changed its executor | [details-lost-in-a-failover](bug-details-lost-in-a-failover.md) |
| A node discarded a piece whose copy in the store was damaged or gone | [discarded-on-a-listing](bug-discarded-on-a-listing.md) |
| `disconnect` left a link's WebSocket open | [disconnect-left-link-socket](bug-disconnect-left-link-socket.md) |
| `operator disconnect` missed a gateway whose links were down for a moment | [disconnect-was-lost](bug-disconnect-was-lost.md) |
| Clients that kept a gateway a little behind kept every newcomer out | [door-kept-shut](bug-door-kept-shut.md) |
| Doubt spread through only three markets in a block, and the winner of the next could leave | [doubt-stops-at-the-fourth-market](bug-doubt-stops-at-the-fourth-market.md) |
| Profit in doubt was counted as nothing when money moved for good, so sound accounts were paid by outsiders | [doubt-taken-for-a-deficit](bug-doubt-taken-for-a-deficit.md) |
| A deficit in a halted market is paid by a market that never jumped | [drift-in-a-halt-drains-cover](bug-drift-in-a-halt-drains-cover.md) |
| After a partition the venue's clock was seconds behind, and honest keys were from the future | [dropped-anchors-set-the-clock-back](bug-dropped-anchors-set-the-clock-back.md) |
| A client that sent a mint and hung up halved the rate of blocks | [dropped-mint-slowed-takes](bug-dropped-mint-slowed-takes.md) |
| A key that ran before its time ran again after `set-clock` | [early-key-ran-twice](bug-early-key-ran-twice.md) |
| At a fine tick, ccxt's `edit_order` rested beyond the limit that was meant | [edit-of-ccxts-passed-its-limit](bug-edit-of-ccxts-passed-its-limit.md) |
| A replaced key could log in again and withdraw | [ended-keys-still-ran](bug-ended-keys-still-ran.md) |
| Orders that had ended still held labels, showed as open and turned other orders away | [ended-orders-still-counted](bug-ended-orders-still-counted.md) |
| `enrol` credited 2 for a deposit typed as `2,500.50` | [enrol-cuts-a-deposit](bug-enrol-cuts-a-deposit.md) |
| `enrol` exited 0 although a holder's weight was not the file's | [enrol-ignores-weight](bug-enrol-ignores-weight.md) |
| `enrol` passed over an amount that began with its currency's code | [enrol-missed-a-currency-code](bug-enrol-missed-a-currency-code.md) |
| `enrol` passed over amounts such as `US$700.00` | [enrol-missed-other-currencies](bug-enrol-missed-other-currencies.md) |
| `enrol` credited 25.000 as 25 in a file with decimal commas | [enrol-mixes-conventions](bug-enrol-mixes-conventions.md) |
| One mistyped amount still made `enrol` credit a thousandth of the others | [enrol-one-slip-decides](bug-enrol-one-slip-decides.md) |
| `enrol` passed over rows and amounts, and exited 0 | [enrol-passes-over-rows](bug-enrol-passes-over-rows.md) |
| `enrol` credited a slip's number, a year, or a thousandth of the deposit | [enrol-trusts-a-slip](bug-enrol-trusts-a-slip.md) |
| Two histories could have one epoch, and were mixed in the store | [epoch-chosen-twice](bug-epoch-chosen-twice.md) |
| Any new epoch made an archive follower drop its history | [epoch-dropped-history](bug-epoch-dropped-history.md) |
| A resent request was told that it had expired, and then ran | [expired-request-then-ran](bug-expired-request-then-ran.md) |
| Python's `submit(key=…)` said `KeyReused` of the very action that had run | [false-key-reused-in-a-new-market](bug-false-key-reused-in-a-new-market.md) |
| `tidewater fate` said that a resting quote never ran and never will | [fate-of-a-quote](bug-fate-of-a-quote.md) |
| A feed was refused for an account, grant or market that the client had just been given | [feed-refused-by-a-follower](bug-feed-refused-by-a-follower.md) |
| After a swap of gateways, a feed stayed on the spare, and was silent for 10 s when that froze | [feed-stayed-on-the-spare-gateway](bug-feed-stayed-on-the-spare-gateway.md) |
| A holder of few but very costly messages gets far more than its share, and no venue can prevent it | [few-costly-messages](bug-few-costly-messages.md) |
| The `fills` query and `export` went on across a restore, and skipped fills | [fills-across-a-restore](bug-fills-across-a-restore.md) |
| After the clock was set back, paging `userFillsByTime` skipped every later fill | [fills-by-time-after-set-back](bug-fills-by-time-after-set-back.md) |
| Fills beyond 2,000 in one block could not be read through Hyperliquid's API | [fills-of-a-large-block](bug-fills-of-a-large-block.md) |
| A ccxt limit order filled 3.8% beyond its limit in a market with a fine tick | [fine-tick-rounded-by-ccxt](bug-fine-tick-rounded-by-ccxt.md) |
| On slow disks, a term's first anchor could be stored without its four promises | [first-anchor-lacked-its-promises](bug-first-anchor-lacked-its-promises.md) |
| At a long pace, a copy's first verdict came after the promised 2 s | [first-verdict-late-at-a-long-pace](bug-first-verdict-late-at-a-long-pace.md) |
| A gateway stayed with a follower that was seconds behind | [follower-fell-behind-by-degrees](bug-follower-fell-behind-by-degrees.md) |
| One forced start could begin two epochs | [forced-start-began-two-epochs](bug-forced-start-began-two-epochs.md) |
| A forced start never started if the survivors lacked one committed batch | [forced-start-lacks-a-batch](bug-forced-start-lacks-a-batch.md) |
| An archive that was long away after a restore under rules 2 does not serve its older history | [fork-under-rules-2-not-recorded](bug-fork-under-rules-2-not-recorded.md) |
| A subscription "from now" that began in an outage skipped a block of fills | [from-now-skipped-a-block](bug-from-now-skipped-a-block.md) |
| A worker whose executor was frozen did not learn of new weights and `restrict` limits | [frozen-executor-hid-new-limits](bug-frozen-executor-hid-new-limits.md) |
| A venue that had found its capacity ran its machines with no slack, and gave healthy parts up as late | [full-machines-had-no-slack](bug-full-machines-had-no-slack.md) |
| After the clock was set back, an hour's funding could pass its cap | [funding-past-its-cap](bug-funding-past-its-cap.md) |
| One cancel-all barred its sender's orders for two hours | [future-cancel-all-bars-orders](bug-future-cancel-all-bars-orders.md) |
| A gain in a halted market made an account look safe just before it was liquidated | [gain-in-a-halt-hid-a-liquidation](bug-gain-in-a-halt-hid-a-liquidation.md) |
| After `set-clock` put the clock back, one old reading kept a gateway hours ahead | [gateway-believed-one-reading](bug-gateway-believed-one-reading.md) |
| Putting the hosts' clocks back by a few seconds stopped trading | [gateway-clock-stayed-ahead](bug-gateway-clock-stayed-ahead.md) |
| Deleting a gateway from the cluster file left it in, and shut out another | [gateway-deleted-by-hand](bug-gateway-deleted-by-hand.md) |
| After `set-clock`, a restarted gateway could hear the old time from an executor | [gateway-heard-the-old-clock](bug-gateway-heard-the-old-clock.md) |
| A gateway that started during an outage took the last block for the present | [gateway-started-in-an-outage](bug-gateway-started-in-an-outage.md) |
| Going back to 4d97630 and upgrading again left abandoned blocks amid the store's | [going-back-mixed-the-store](bug-going-back-mixed-the-store.md) |
| The `Goodbye` after a logout had none of the documented prefixes | [goodbye-prefix](bug-goodbye-prefix.md) |
| Narrowing a grant made replicas diverge, and a cold start rewrote that block | [grant-cost-diverges](bug-grant-cost-diverges.md) |
| A halt held back an open market that had no cover | [halt-holds-back-open-markets](bug-halt-holds-back-open-markets.md) |
| A halt can move a deficit from an owner's other accounts to an outsider | [halt-moves-an-owners-deficit](bug-halt-moves-an-owners-deficit.md) |
| One bankrupt lot in a halted market can stall the whole venue | [halt-stalls-every-block](bug-halt-stalls-every-block.md) |
| One uptick made a halted market bear another's deficit, though it ended where it began | [halted-market-pays-for-an-uptick](bug-halted-market-pays-for-an-uptick.md) |
| At a public gateway the `Headers` feed stopped for good after a failover | [headers-feed-at-public-gateways](bug-headers-feed-at-public-gateways.md) |
| A hedged winner is liquidated while its pledge is out | [hedged-backer-is-sold](bug-hedged-backer-is-sold.md) |
| After the upgrade, replicas never fetched what only the archive follower held | [history-only-on-follower](bug-history-only-on-follower.md) |
| An archive with a hole just after a restore under rules 2 stops serving its older history | [hole-at-a-fork-hides-history](bug-hole-at-a-fork-hides-history.md) |
| One flipped bit in one primary's log made all seven replicas drop committed batches | [hole-in-a-log](bug-hole-in-a-log.md) |
| Over HTTP, one public read made a connection forget its outcomes | [http-forgot-its-outcomes](bug-http-forgot-its-outcomes.md) |
| A cancel expired at a gateway that could not reach the workers, while two others were well | [in-doubt-went-to-the-same-gateway](bug-in-doubt-went-to-the-same-gateway.md) |
| `/info` ignored `dex` and `aggregateByTime` | [info-options-ignored](bug-info-options-ignored.md) |
| An interrupted `backup` verified, and `restore` dropped its logs in silence | [interrupted-backup](bug-interrupted-backup.md) |
| Jitter in an open market moved a pledge onto a later winner | [jitter-moves-a-pledge](bug-jitter-moves-a-pledge.md) |
| A key file named by a number sent `open-account`'s money to another customer | [key-file-named-by-number](bug-key-file-named-by-number.md) |
| A key that was made during an outage was called expired, and ran after `set-clock` | [key-of-an-outage-ran-after-expiry](bug-key-of-an-outage-ran-after-expiry.md) |
| The SDKs held a ladder back behind a throttled order, so old quotes were pulled late | [ladder-waited-behind-a-throttle](bug-ladder-waited-behind-a-throttle.md) |
| A block of over 64 MiB cost a gateway its link | [large-block-cost-a-link](bug-large-block-cost-a-link.md) |
| Large messages, sent to each replica in turn, got twice the share | [large-messages-bought-share](bug-large-messages-bought-share.md) |
| Large cancels got in as repeats, for several times the share | [large-repeats-bought-share](bug-large-repeats-bought-share.md) |
| A feed update that took over a second to arrive was never delivered | [large-update-never-arrived](bug-large-update-never-arrived.md) |
| Large weights turned admission off | [large-weights-lifted-the-capacity](bug-large-weights-lifted-the-capacity.md) |
| A gateway went back to an executor that was cut off and three blocks behind | [last-resort-was-cut-off](bug-last-resort-was-cut-off.md) |
| `orderStatus` called a filled order rejected after a modify that came too late | [late-modify-hid-a-fill](bug-late-modify-hid-a-fill.md) |
| In Hyperliquid's books, a level's `n` was always 1 | [level-counted-one-order](bug-level-counted-one-order.md) |
| A second change of leverage put off the first cut's maintenance margin | [leverage-notice-restarts](bug-leverage-notice-restarts.md) |
| Deleting one of two like nodes on a host made `init` remove the other | [like-nodes-swapped](bug-like-nodes-swapped.md) |
| A gateway stayed with a limping executor for longer than a fault excuses | [limping-executor-left-too-late](bug-limping-executor-left-too-late.md) |
| After the clock was set back, a link's requests were called expired | [link-clock-after-set-back](bug-link-clock-after-set-back.md) |
| Hyperliquid's clients saw no liquidation, no penalty and no liquidation price | [liquidation-looked-like-a-trade](bug-liquidation-looked-like-a-trade.md) |
| `operator log` named the new key for deposits that the old one had made under rules 2 | [log-named-the-wrong-key](bug-log-named-the-wrong-key.md) |
| A worker that restarted with under 8 MB free exited | [log-needed-room-for-spares](bug-log-needed-room-for-spares.md) |
| After the upgrade, `operator log` left out all that the operator had done under 0.1.0 | [log-omitted-the-release](bug-log-omitted-the-release.md) |
| 64 gaps that nobody could fill stopped a node from fetching anything older | [many-gaps-hid-older-history](bug-many-gaps-hid-older-history.md) |
| One bankrupt lot in a halted market stopped opening trades in all markets, if many accounts held its other side | [many-positions-freeze-every-market](bug-many-positions-freeze-every-market.md) |
| At a fine tick the SDK's `market_close` could not close, and an exact `Ioc` limit missed | [market-close-could-not-close](bug-market-close-could-not-close.md) |
| Other holders' mass quotes got cancels within their share throttled | [mass-quotes-crowded-out-cancels](bug-mass-quotes-crowded-out-cancels.md) |
| A mint's blocks were counted from the check of its proof, not from its arrival | [mint-counted-late](bug-mint-counted-late.md) |
| With over 1,000 open orders, one that was modified could show twice | [modified-order-showed-twice](bug-modified-order-showed-twice.md) |
| While an order was modified, its cloid was `canceled` and `openOrders` lacked it | [modified-order-was-called-cancelled](bug-modified-order-was-called-cancelled.md) |
| While an order was modified, another link's `openOrders` and its own `historicalOrders` had no open order | [modified-order-was-gone-to-other-links](bug-modified-order-was-gone-to-other-links.md) |
| A modify by cloid called an order gone that was on its way, and then rested | [modify-called-an-order-on-its-way-gone](bug-modify-called-an-order-on-its-way-gone.md) |
| A modify by cloid called an order gone while it rested | [modify-called-open-order-gone](bug-modify-called-open-order-gone.md) |
| Two archives that move at once can swap numbers | [moved-archives-swap-numbers](bug-moved-archives-swap-numbers.md) |
| A gateway went back to a worker that the leader had not heard of yet, and a message was late | [moved-before-the-leader-knew](bug-moved-before-the-leader-knew.md) |
| `init` gave a moved follower the number of a deleted one | [moved-follower-renumbered](bug-moved-follower-renumbered.md) |
| A new archive follower lacked old history while `status` exited 0 | [new-archive-lacked-history](bug-new-archive-lacked-history.md) |
| After a power cut with late workers, messages that ran had no certificate | [no-certificate-after-late-workers](bug-no-certificate-after-late-workers.md) |
| A take that had waited, and whose key was ahead of the clock, had no certificate | [no-certificate-for-a-take-that-waited](bug-no-certificate-for-a-take-that-waited.md) |
| After `set-clock`, a cold start had no reopening | [no-reopening-while-easing](bug-no-reopening-while-easing.md) |
| Restoring a backup of 0.1.0 without logs kept undone blocks, and never archived the real ones | [old-backup-kept-undone-blocks](bug-old-backup-kept-undone-blocks.md) |
| `replace-key` said that it had kept the old key, and the file was empty | [old-key-kept-as-an-empty-file](bug-old-key-kept-as-an-empty-file.md) |
| One holder's retries of old keys got another's refused | [old-retries-starved-others](bug-old-retries-starved-others.md) |
| One damaged file in the store kept a lost venue from being restored | [one-damaged-file-blocked-a-restore](bug-one-damaged-file-blocked-a-restore.md) |
| One replica that heard late held every take back, and at 1 s made most of them `late` | [one-late-clock-held-every-take](bug-one-late-clock-held-every-take.md) |
| One block whose input nobody had stopped the index for good | [one-lost-input-stopped-index](bug-one-lost-input-stopped-index.md) |
| A link that was slow one way put a gateway's clock ahead of the venue's | [one-way-delay-put-a-gateway-ahead](bug-one-way-delay-put-a-gateway-ahead.md) |
| When none of the oracle's JSON prices could be read, only the first was named | [only-first-bad-price-named](bug-only-first-bad-price-named.md) |
| Hyperliquid's open orders lacked those that share a label | [open-orders-lacked-shared-labels](bug-open-orders-lacked-shared-labels.md) |
| `orderStatus` by cloid said `unknownOid` of an order that was in doubt, and then ran | [order-in-doubt-was-unknown](bug-order-in-doubt-was-unknown.md) |
| Hyperliquid's API lost sight of an open order whose block had been discarded | [order-outlasted-its-block](bug-order-outlasted-its-block.md) |
| `orderStatus` lost a busy account's orders within half a minute | [order-status-lost-orders](bug-order-status-lost-orders.md) |
| `orderStatus` gave the wrong size of a reduce-only order that was cut | [order-status-of-a-cut-order](bug-order-status-of-a-cut-order.md) |
| `orderUpdates` said `filled` of a reduce-only order that rested | [order-updates-cut-twice](bug-order-updates-cut-twice.md) |
| `orderUpdates` dropped thousands of cancels of a large sweep that came while it was set up | [order-updates-missed-a-sweep](bug-order-updates-missed-a-sweep.md) |
| `orderUpdates` missed the end of an order that filled or was cancelled while the channel was set up | [order-updates-missed-an-end](bug-order-updates-missed-an-end.md) |
| `orderUpdates` was silent for over a minute if it began just after a large cancel-all | [order-updates-stalled-after-a-sweep](bug-order-updates-stalled-after-a-sweep.md) |
| With `discard_beyond_mb`, one old order made the whole order history fail | [orders-after-discard](bug-orders-after-discard.md) |
| Some outages had no reopening, and stale quotes were hit at once | [outage-without-a-reopening](bug-outage-without-a-reopening.md) |
| When an epoch began, outcomes named a block that never existed | [outcome-names-no-block](bug-outcome-names-no-block.md) |
| A damaged piece that its neighbours overlapped was never removed | [overlapped-piece-never-removed](bug-overlapped-piece-never-removed.md) |
| As an overload began, heavy holders' messages filled the executors' queue, so others were late and blocks stalled | [overload-filled-the-executors-queue](bug-overload-filled-the-executors-queue.md) |
| A stall on a holder's own link can get copies within its floor throttled | [own-link-stall-throttles](bug-own-link-stall-throttles.md) |
| An owner's cancel-many of its agent's newest amendment left an earlier order of the chain live | [owners-cancel-missed-a-chain](bug-owners-cancel-missed-a-chain.md) |
| The page left out recent trades, called a delisted market halted, and kept its first cluster file | [page-trades-and-markets](bug-page-trades-and-markets.md) |
| After the clock was set back, pages by time left out rows and said that they were complete | [pages-after-set-back](bug-pages-after-set-back.md) |
| Read errors that passed made all seven replicas delete their logs | [passing-read-errors-deleted-every-log](bug-passing-read-errors-deleted-every-log.md) |
| Withdrawals from a number were `too_old` at one gateway, though other replicas had them | [past-was-too-old-at-one-gateway](bug-past-was-too-old-at-one-gateway.md) |
| Who bore a deficit depended on the path of prices in a halt | [path-of-prices-in-a-halt](bug-path-of-prices-in-a-halt.md) |
| After a gateway's freeze, a sender within its share was throttled | [pause-throttled-a-quiet-sender](bug-pause-throttled-a-quiet-sender.md) |
| A gateway that is paused again and again closes its quiet JSON clients as `busy:` | [pauses-close-quiet-json-clients](bug-pauses-close-quiet-json-clients.md) |
| A pledge outlives its loss, and pays for markets where a group is alone | [pledge-outlives-its-loss](bug-pledge-outlives-its-loss.md) |
| Each paid pledge finds a new quarter of the fund | [pledges-pass-the-quarter](bug-pledges-pass-the-quarter.md) |
| `private = false` left a proxy in front of a private gateway | [private-gateway-took-a-public-address](bug-private-gateway-took-a-public-address.md) |
| On slow links, seals ignored a sound worker for longer than a fault excuses | [probation-outlasted-the-excuse](bug-probation-outlasted-the-excuse.md) |
| Market-maker protection did not stop a block's liquidations from filling the maker | [protection-ignored-by-liquidations](bug-protection-ignored-by-liquidations.md) |
| A proxy in front of a loopback gateway made it public, while the venue trusted it as private | [proxy-before-private-gateway](bug-proxy-before-private-gateway.md) |
| A gateway went on showing a deleted public certificate, and never read a key that `chown` had made readable | [public-certificate-not-read-again](bug-public-certificate-not-read-again.md) |
| One `approveAgent` hung the Python SDK's `watch_blocks` for ever | [python-could-not-read-a-block](bug-python-could-not-read-a-block.md) |
| A query lacked an outcome that a look-up had just given | [query-missed-a-looked-up-outcome](bug-query-missed-a-looked-up-outcome.md) |
| A venue restored from a read-only backup traded for a minute, and then all primaries exited | [read-only-backup](bug-read-only-backup.md) |
| A mark that fell and came back while liquidation waited took another market's deficit | [rebound-blames-the-wrong-market](bug-rebound-blames-the-wrong-market.md) |
| A rebound closed a sound backer just before it got its pledge back | [rebound-closes-a-sound-backer](bug-rebound-closes-a-sound-backer.md) |
| A rebound in one market repaid another market's backer | [rebound-repays-another-market](bug-rebound-repays-another-market.md) |
| A node that had jumped fetched records before their fates, and could report a whole archive without them | [records-fetched-before-fates](bug-records-fetched-before-fates.md) |
| A program built with 0.1.0 misreads the prices of a market with a fine tick | [release-0-1-0-misreads-a-fine-tick](bug-release-0-1-0-misreads-a-fine-tick.md) |
| The thief of a removed gateway's key can pose as a gateway to clients | [removed-gateway-poses-to-clients](bug-removed-gateway-poses-to-clients.md) |
| A removed gateway went on reading through a follower | [removed-gateway-reads-follower](bug-removed-gateway-reads-follower.md) |
| After a reordering, new addresses gave replicas other numbers | [reordered-list-renumbered](bug-reordered-list-renumbered.md) |
| `replace-key operator` destroyed the key that every earlier backup needs | [replace-key-destroys-old-key](bug-replace-key-destroys-old-key.md) |
| `replace-key` trusted a left-over file, and could destroy the only operator key | [replace-key-left-over-file](bug-replace-key-left-over-file.md) |
| `replace-key NAME` could hand one customer's account to another's key file | [replace-key-took-another-account](bug-replace-key-took-another-account.md) |
| A replaced key logged in at a gateway that had just woken from a freeze | [replaced-key-logged-in-after-a-freeze](bug-replaced-key-logged-in-after-a-freeze.md) |
| A cold start could rewrite blocks that clients had read, and nothing noticed | [replay-with-another-hash](bug-replay-with-another-hash.md) |
| Editing the host list renumbered the replicas, and an empty venue began in the old one's place | [replicas-renumbered](bug-replicas-renumbered.md) |
| With over 1,000 quotes, a list of open orders lacked whole ladders, or had them twice | [requoted-ladders-missing-or-twice](bug-requoted-ladders-missing-or-twice.md) |
| A request that had run was called refused when it was sent again after the upgrade | [resend-across-the-upgrade-was-refused](bug-resend-across-the-upgrade-was-refused.md) |
| A resent `batchModify` by cloid reported modifies that had run as failed | [resent-modify-called-failed](bug-resent-modify-called-failed.md) |
| 6,000 post-only orders stopped the venue for over 5 s | [resorted-level-stalls](bug-resorted-level-stalls.md) |
| The checker and the manual gave restarted primaries 750 ms that the contract does not | [restart-had-750-ms-more](bug-restart-had-750-ms-more.md) |
| After a restart, nodes uploaded to an abandoned attempt's files | [restart-joined-an-abandoned-attempt](bug-restart-joined-an-abandoned-attempt.md) |
| With a small `discard_beyond_mb`, a restart lost listed fills and ledger lines | [restart-lost-discarded-rows](bug-restart-lost-discarded-rows.md) |
| A gateway that was being restarted refused a busy client's last messages | [restart-refused-busy-clients](bug-restart-refused-busy-clients.md) |
| A restarted worker admitted by default weights, and ignored `restrict` | [restarted-worker-ignored-restrict](bug-restarted-worker-ignored-restrict.md) |
| `restore` set the live data aside before it had tried the backup | [restore-before-trying](bug-restore-before-trying.md) |
| On a host with a `secrets/` folder, `restore` chose an epoch of its own | [restore-planned-on-a-host](bug-restore-planned-on-a-host.md) |
| A retry of a key that had run could be throttled | [retry-throttled-under-a-ration](bug-retry-throttled-under-a-ration.md) |
| After a cold start, retries were turned away for batches that would never be committed | [retry-waited-for-a-lost-batch](bug-retry-waited-for-a-lost-batch.md) |
| The documented retry with `--key` exited 1 for a message that had run | [retry-with-key-was-another-message](bug-retry-with-key-was-another-message.md) |
| After a 504, `orderStatus` showed an older order of a reused cloid | [reused-cloid-was-not-final](bug-reused-cloid-was-not-final.md) |
| `orderStatus` said `rejected` of a reused cloid whose newest order had filled | [reused-cloid-was-rejected](bug-reused-cloid-was-rejected.md) |
| Two accounts hedged against each other kept every pledge from standing | [ring-is-never-pledged](bug-ring-is-never-pledged.md) |
| A ring of pledges repaid its members ahead of an outsider | [ring-repays-the-owner-first](bug-ring-repays-the-owner-first.md) |
| With two drills in the live prefix, readers of the store took the second for the venue | [second-drill-taken-for-the-venue](bug-second-drill-taken-for-the-venue.md) |
| Both SDKs closed the second gateway while orders rested | [second-gateway-closed-while-orders-rested](bug-second-gateway-closed-while-orders-rested.md) |
| An order that was made smaller twice in one block lost its place in the queue | [second-reduction-loses-place](bug-second-reduction-loses-place.md) |
| A second `set-clock` to an earlier time was undone at once | [second-set-back-was-undone](bug-second-set-back-was-undone.md) |
| After a restore, an SDK's old sender could act as another key of the same client | [sender-acted-as-another-key](bug-sender-acted-as-another-key.md) |
| No alert fired while nodes differed in `[history]`, the store or their private gateways | [settings-differ-unseen](bug-settings-differ-unseen.md) |
| While a shard had no quorum of workers its makers' quotes were hit, and no reopening followed | [shard-without-workers-had-no-reopening](bug-shard-without-workers-had-no-reopening.md) |
| New addresses that overlapped the old began an empty venue | [shifted-addresses](bug-shifted-addresses.md) |
| A key that had been shut out still read every admin endpoint | [shut-out-key-reads-admin](bug-shut-out-key-reads-admin.md) |
| On SIGTERM a gateway dropped the verdicts of a client that kept sending | [sigterm-dropped-verdicts](bug-sigterm-dropped-verdicts.md) |
| A node that got SIGTERM as an epoch began never exited | [sigterm-forgotten-in-a-new-epoch](bug-sigterm-forgotten-in-a-new-epoch.md) |
| The simulator's operator kept the true time after the venue's clock went back | [simulated-operator-kept-true-time](bug-simulated-operator-kept-true-time.md) |
| A `/` in a symbol hid that market's orders, position and fills from ccxt | [slash-hid-a-market](bug-slash-hid-a-market.md) |
| On slow disks, syncs that nobody needed still made a few gaps longer than four | [slow-disks-still-stalled](bug-slow-disks-still-stalled.md) |
| A slow fall in a halt used up the pledges with 3,000 bankrupt accounts | [slow-fall-uses-up-the-pledges](bug-slow-fall-uses-up-the-pledges.md) |
| A lasting delay on a gateway's links gives its holders extra share for up to 10 s | [slow-link-buys-share](bug-slow-link-buys-share.md) |
| Links that slowed down and delivered in lumps cost the leader its term, and blocks stopped for over 5 s | [slow-links-deposed-the-leader](bug-slow-links-deposed-the-leader.md) |
| A gateway stayed with the workers of a region that slowed by degrees | [slow-region-kept](bug-slow-region-kept.md) |
| Two accounts worth 53 stopped opening trades in an open market, for as long as another was halted | [small-account-freezes-open-markets](bug-small-account-freezes-open-markets.md) |
| A small deficit goes back and forth between two hedged accounts, and holds their markets for hundreds of blocks | [small-deficit-goes-back-and-forth](bug-small-deficit-goes-back-and-forth.md) |
| A ration that was briefly small shut a holder of large messages out for seconds | [small-ration-shut-out-a-holder](bug-small-ration-shut-out-a-holder.md) |
| Small false answers of the command line, the JSON API and the SDKs | [small-things-in-the-clients](bug-small-things-in-the-clients.md) |
| An order in doubt was reported as turned down over Hyperliquid's socket | [socket-post-in-doubt](bug-socket-post-in-doubt.md) |
| After a power cut, executors answered from before outcomes that they had given | [stale-answers-after-a-power-cut](bug-stale-answers-after-a-power-cut.md) |
| Cancels within their share were throttled after a short cut or loss of quorum | [stall-throttles-within-share](bug-stall-throttles-within-share.md) |
| After a restart, `stalled` excused the election and the wait for workers | [stalled-excused-the-election](bug-stalled-excused-the-election.md) |
| No reopening followed a stall of every executor | [stalled-executors-had-no-reopening](bug-stalled-executors-had-no-reopening.md) |
| Replacing machines with `status` green at each step lost the archive | [status-before-archive](bug-status-before-archive.md) |
| `status` and the page said "Orders can run" with four workers of a shard down | [status-ignores-workers](bug-status-ignores-workers.md) |
| `status` exited 0 while the only archive had a hole | [status-passed-a-hole](bug-status-passed-a-hole.md) |
| `status` exited 0 while the only archive lacked some blocks' input | [status-passed-records-without-input](bug-status-passed-records-without-input.md) |
| An order's history said that it ended when it was placed | [status-time-was-of-placing](bug-status-time-was-of-placing.md) |
| A stopping gateway did not answer orders posted over Hyperliquid's socket | [stop-dropped-socket-replies](bug-stop-dropped-socket-replies.md) |
| After its disks had hung once, a quiet venue stayed stopped for half as long again | [stopped-after-disks-hung](bug-stopped-after-disks-hung.md) |
| A stopped gateway never answered an order with a `cloid` that was in doubt | [stopped-gateway-left-an-order-unanswered](bug-stopped-gateway-left-an-order-unanswered.md) |
| The backup of a cleanly stopped replica verified, and the venue never started from it | [stopped-replica-never-restored](bug-stopped-replica-never-restored.md) |
| A gateway that was stopped with no quorum exited without a `Goodbye` | [stopped-with-no-goodbye](bug-stopped-with-no-goodbye.md) |
| While the store was down, a new archive counted as whole | [store-down-looked-whole](bug-store-down-looked-whole.md) |
| After a new epoch, the store's backup lacked most of the history, and verified | [store-forgot-older-epochs](bug-store-forgot-older-epochs.md) |
| After an epoch, a new archive never got the older history that the store held | [store-older-epochs-not-fetched](bug-store-older-epochs-not-fetched.md) |
| After a restore that undid a clock that was ahead, the store was taken for a drill's | [store-refused-after-a-fast-clock](bug-store-refused-after-a-fast-clock.md) |
| A private subscription that was made in an outage never began | [subscription-in-an-outage](bug-subscription-in-an-outage.md) |
| After a short network cut, subscriptions failed for good | [subscriptions-failed-after-a-cut](bug-subscriptions-failed-after-a-cut.md) |
| A take, or a second sweep, cleared a large sweep's dead orders all at once | [sweeps-cleared-at-once](bug-sweeps-cleared-at-once.md) |
| A lower-case symbol stalled the whole WebSocket | [symbol-in-another-case-stalled-the-socket](bug-symbol-in-another-case-stalled-the-socket.md) |
| While the venue's clock was steered, a take could be stamped later than the watermark behind it, and ran a block late | [take-stamped-past-its-watermark](bug-take-stamped-past-its-watermark.md) |
| With every disk slow, killing the leader left a gap of more than four syncs | [takeover-on-slow-disks](bug-takeover-on-slow-disks.md) |
| After two set-backs, `set-clock` could not go below the first one's time | [third-set-back-was-undone](bug-third-set-back-was-undone.md) |
| `backup --from` of a live store mixed pages of different moments | [torn-listing](bug-torn-listing.md) |
| After the clock was set back, `trace` and the operator's `fate` said that keys which ran never had | [trace-after-set-back](bug-trace-after-set-back.md) |
| `trace` left out the take that filled an order, and said that a quote which traded never ran | [trace-leaves-out-takes](bug-trace-leaves-out-takes.md) |
| `trace` showed another sender's message that had the same key | [trace-mixed-senders](bug-trace-mixed-senders.md) |
| One `tid` named different trades in different places | [trade-ids-differed](bug-trade-ids-differed.md) |
| A gateway's trial moved it to a spare that was slower than the worker that it left | [trial-chose-a-slower-spare](bug-trial-chose-a-slower-spare.md) |
| Damage to a piece's version and the byte after it stops that replica at every start | [two-damaged-bytes-stop-a-replica](bug-two-damaged-bytes-stop-a-replica.md) |
| A client stayed with two gateways that had no blocks, while a third was well | [two-gateways-with-no-blocks](bug-two-gateways-with-no-blocks.md) |
| Replacing an archive after a restore served undone blocks | [two-histories-in-one-folder](bug-two-histories-in-one-folder.md) |
| Two overlapping modifies by cloid cancelled their order | [two-modifies-cancelled-their-order](bug-two-modifies-cancelled-their-order.md) |
| Two owners on opposite sides gain from a jump, at other traders' cost | [two-owners-on-opposite-sides](bug-two-owners-on-opposite-sides.md) |
| Two Hyperliquid requests shared one order, and both were told that it filled | [two-requests-shared-an-order](bug-two-requests-shared-an-order.md) |
| A piece of an unknown version was replaced as damaged | [unknown-version-replaced](bug-unknown-version-replaced.md) |
| With any `discard_beyond_mb`, a new disk never got the old history | [unreached-limit-lost-history](bug-unreached-limit-lost-history.md) |
| A node whose log could not be read did not say which file, or what to do | [unreadable-log-was-not-named](bug-unreadable-log-was-not-named.md) |
| A snapshot that could not be opened was deleted as damaged | [unreadable-snapshots-deleted](bug-unreadable-snapshots-deleted.md) |
| One signed order ran twice if a resend differed in an unsigned field | [unsigned-field-ran-an-order-twice](bug-unsigned-field-ran-an-order-twice.md) |
| After an upgrade, a running Hyperliquid bot's orders were read in a unit 1,000 times larger | [upgrade-changed-a-coins-unit](bug-upgrade-changed-a-coins-unit.md) |
| After the upgrade, fills and ledger lines of discarded blocks were no longer listed | [upgrade-deletes-the-index](bug-upgrade-deletes-the-index.md) |
| An upgrade in a crash misses solvent values that exist, so the fund or the savers pay | [upgrade-gives-up-on-a-chain](bug-upgrade-gives-up-on-a-chain.md) |
| An upgrade in a crash that had partly come back left a debt to the fund, a bystander or the savers | [upgrade-settles-at-the-wrong-end](bug-upgrade-settles-at-the-wrong-end.md) |
| An upgrade split the replicas if a grant had been narrowed since some of their last snapshots | [upgrade-splits-on-a-grant](bug-upgrade-splits-on-a-grant.md) |
| After an upgrade with a doubtful grant, one absent and one pausing replica hold up the other five | [upgrade-waits-on-a-pausing-replica](bug-upgrade-waits-on-a-pausing-replica.md) |
| `verify` passed for a height that a restore had undone | [verify-ignored-epochs](bug-verify-ignored-epochs.md) |
| `verify` exited 0 on damage and on gaps | [verify-passed-on-damage](bug-verify-passed-on-damage.md) |
| `verify` failed on a sound node that had reached `discard_beyond_mb` | [verify-while-discarding](bug-verify-while-discarding.md) |
| One visitor's replays kept a trader's feed from resuming | [visitor-starved-a-feed](bug-visitor-starved-a-feed.md) |
| A node wrote into a volume that was mounted while it ran | [volume-mounted-under-a-node](bug-volume-mounted-under-a-node.md) |
| A take that waited for its turn lost its key, and every replica crashed for good | [waiting-take-loses-its-key](bug-waiting-take-loses-its-key.md) |
| `set-clock` expired just after a restore | [wall-clock-told-after-a-restore](bug-wall-clock-told-after-a-restore.md) |
| A subscription "from now" replayed the venue's whole past | [watch-from-now-replayed-the-past](bug-watch-from-now-replayed-the-past.md) |
| After a change of executor, a gateway's watermark left before clients could see the block | [watermark-before-the-header](bug-watermark-before-the-header.md) |
| The manual's loop for paying withdrawals skipped some after a restore | [withdrawals-loop](bug-withdrawals-loop.md) |
| A mark that wobbled in a halt moved an owner's own pledge onto the fund | [wobble-moves-a-pledge-to-the-fund](bug-wobble-moves-a-pledge-to-the-fund.md) |
| Workers' own disks were not watched | [workers-disks-not-watched](bug-workers-disks-not-watched.md) |
