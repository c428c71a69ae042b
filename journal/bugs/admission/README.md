# Bugs: admission

| what went wrong | entry |
|---|---|
| A flood of costly takes made shares swing by a quarter, and left the venue off its capacity | [bills-made-shares-swing](bills-made-shares-swing.md) |
| What a holder's earlier messages cost got copies within its floor throttled | [bills-throttled-within-the-floor](bills-throttled-within-the-floor.md) |
| A holder that pauses, and then bursts at every replica, gets over its share | [burst-at-every-replica](burst-at-every-replica.md) |
| A flood of costly takes was admitted in surges, at over twice its share | [costly-takes-in-surges](costly-takes-in-surges.md) |
| A debt run up by batches left its holder without cancels | [debt-of-batches-outlives-its-level](debt-of-batches-outlives-its-level.md) |
| A debt run up at a high level left its holder without cancels at a low one | [debt-outlived-its-level](debt-outlived-its-level.md) |
| Clients that kept a gateway a little behind kept every newcomer out | [door-kept-shut](door-kept-shut.md) |
| A holder of few but very costly messages gets far more than its share, and no venue can prevent it | [few-costly-messages](few-costly-messages.md) |
| A holder got its floor on top of its share | [floor-behind-a-large-message](floor-behind-a-large-message.md) |
| A worker whose executor was frozen did not learn of new weights and `restrict` limits | [frozen-executor-hid-new-limits](frozen-executor-hid-new-limits.md) |
| A venue that had found its capacity ran its machines with no slack, and gave healthy parts up as late | [full-machines-had-no-slack](full-machines-had-no-slack.md) |
| The SDKs held a ladder back behind a throttled order, so old quotes were pulled late | [ladder-waited-behind-a-throttle](ladder-waited-behind-a-throttle.md) |
| Large messages, sent to each replica in turn, got twice the share | [large-messages-bought-share](large-messages-bought-share.md) |
| An agent's large messages shut out its holder's other keys | [large-messages-shut-out-other-keys](large-messages-shut-out-other-keys.md) |
| Large cancels got in as repeats, for several times the share | [large-repeats-bought-share](large-repeats-bought-share.md) |
| Large weights turned admission off | [large-weights-lifted-the-capacity](large-weights-lifted-the-capacity.md) |
| Large weights rounded the floor up, and payments down | [large-weights-rounded-the-floor](large-weights-rounded-the-floor.md) |
| Other holders' mass quotes got cancels within their share throttled | [mass-quotes-crowded-out-cancels](mass-quotes-crowded-out-cancels.md) |
| A mint's blocks were counted from the check of its proof, not from its arrival | [mint-counted-late](mint-counted-late.md) |
| One holder's retries of old keys got another's refused | [old-retries-starved-others](old-retries-starved-others.md) |
| The operator's cancel-alls were throttled | [operator-was-throttled](operator-was-throttled.md) |
| As an overload began, heavy holders' messages filled the executors' queue, so others were late and blocks stalled | [overload-filled-the-executors-queue](overload-filled-the-executors-queue.md) |
| A stall on a holder's own link can get copies within its floor throttled | [own-link-stall-throttles](own-link-stall-throttles.md) |
| After a gateway's freeze, a sender within its share was throttled | [pause-throttled-a-quiet-sender](pause-throttled-a-quiet-sender.md) |
| A flood of mass quotes used up the cancels' budget | [pulls-used-the-cancels-budget](pulls-used-the-cancels-budget.md) |
| A sender of large messages got two thirds of its share | [ration-kept-a-refused-message](ration-kept-a-refused-message.md) |
| A restarted worker admitted by default weights, and ignored `restrict` | [restarted-worker-ignored-restrict](restarted-worker-ignored-restrict.md) |
| Under `restrict`, a flooding agent starved its owner | [restricted-agent-starved-its-owner](restricted-agent-starved-its-owner.md) |
| A retry of a key that had run could be throttled | [retry-throttled-under-a-ration](retry-throttled-under-a-ration.md) |
| A lasting delay on a gateway's links gives its holders extra share for up to 10 s | [slow-link-buys-share](slow-link-buys-share.md) |
| A ration that was briefly small shut a holder of large messages out for seconds | [small-ration-shut-out-a-holder](small-ration-shut-out-a-holder.md) |
| Cancels within their share were throttled after a short cut or loss of quorum | [stall-throttles-within-share](stall-throttles-within-share.md) |
| Stops fired though their holder had no share left | [stops-fired-on-the-floor](stops-fired-on-the-floor.md) |
| A key that was sent to several gateways at once used its share at each | [twins-used-the-share](twins-used-the-share.md) |
| A retry just past its deadline was refused while the store was down | [retry-needed-the-store](retry-needed-the-store.md) |
| A retry of a key that had run was throttled at a restarted worker | [retry-throttled-at-a-new-worker](retry-throttled-at-a-new-worker.md) |
| A lone cancel was throttled behind a burst that a frozen gateway had not read | [lone-cancel-behind-a-burst](lone-cancel-behind-a-burst.md) |
| Workers on a busy host took the capacity down tenfold | [late-workers-wore-the-capacity-down](late-workers-wore-the-capacity-down.md) |
| Beside floods of large messages, plain flooders got 1.4 shares | [large-senders-left-the-crowd](large-senders-left-the-crowd.md) |
| After a stall, the first costly takes got all of its capacity | [first-takes-got-a-stalls-credit](first-takes-got-a-stalls-credit.md) |
| Shares of about one message a second passed the capacity | [tiny-shares-passed-the-capacity](tiny-shares-passed-the-capacity.md) |
| An overload's first backlog outlasted its first two seconds | [first-backlog-outlasted-two-seconds](first-backlog-outlasted-two-seconds.md) |
| A holder whose takes were nearly all cut was told that it was not limited | [cut-takes-were-called-unlimited](cut-takes-were-called-unlimited.md) |
| A retry of a key that had run was throttled | [refused-twin-freed-a-key](refused-twin-freed-a-key.md) |
| A lower capacity gave the executors more work | [payment-read-every-debtor](payment-read-every-debtor.md) |
| The seal that would have ended a flood waited for it | [seal-waited-for-a-flood](seal-waited-for-a-flood.md) |
| On slow links, a retry behind a copy that was then refused was late | [retry-behind-a-refused-copy](retry-behind-a-refused-copy.md) |
| A stall moved flooders' shares of takes to its start | [a-stall-moved-takers-shares](a-stall-moved-takers-shares.md) |
| Workers that were full saw no demand, and throttled nothing | [full-workers-saw-no-demand](full-workers-saw-no-demand.md) |
| Tiny shares passed the capacity while their debts grew | [tiny-debts-hid-an-excess](tiny-debts-hid-an-excess.md) |
| A holder of great weight was held back with the tiny shares around it | [tiny-shares-held-back-a-large-one](tiny-shares-held-back-a-large-one.md) |
| A crowd that woke at once stopped every worker | [waking-crowd-stopped-every-worker](waking-crowd-stopped-every-worker.md) |
| Workers whose turns were long never raised a level again | [long-turns-froze-the-level](long-turns-froze-the-level.md) |
| A closing order can get `OpenInterest` though that would not bar it | [closing-order-is-rejected-unread](closing-order-is-rejected-unread.md) |
| Links that carried less than a burst throttled nobody, and delayed everyone | [links-and-disks-were-unseen](links-and-disks-were-unseen.md) |
| A holder that waited as its throttle asked was refused again | [retry-after-was-too-short](retry-after-was-too-short.md) |
| A worker kept its peers' unindexed batches with no bound in bytes | [unindexed-batches-had-no-bound](unindexed-batches-had-no-bound.md) |
| With nearly full disks, an agent took the turn of its own revocation | [an-agent-took-the-turn-of-its-revocation](an-agent-took-the-turn-of-its-revocation.md) |
| The capacity stayed low for a second after a passing slowness | [a-stall-outlasted-itself-in-the-capacity](a-stall-outlasted-itself-in-the-capacity.md) |
