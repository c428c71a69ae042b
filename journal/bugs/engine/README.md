# Bugs: orders, keys and sweeps

| what went wrong | entry |
|---|---|
| An acknowledged order survived a cancel-all that was sent after its ack | [acknowledged-order-survives-cancel-all](acknowledged-order-survives-cancel-all.md) |
| An agent could build a position of any size past its grant's limit | [agent-passes-position-limit](agent-passes-position-limit.md) |
| Cancel-alls that found nothing stopped the venue for 3 s | [cancel-all-scans](cancel-all-scans.md) |
| A cancel-all stopped orders that were sent after its outcome | [cancel-all-trusted-stamps](cancel-all-trusted-stamps.md) |
| A cancel was told that a key would never run, and the key withdrew money | [cancel-of-a-withdrawal](cancel-of-a-withdrawal.md) |
| `tidewater cancel KEY KEY` exited 0 and left an agent's orders live | [cancel-of-several-keys](cancel-of-several-keys.md) |
| A Hyperliquid cancel could run after its `expiresAfter` | [cancel-ran-after-it-expired](cancel-ran-after-it-expired.md) |
| A key's certificate was that of a copy that had been refused | [certificate-of-a-refused-copy](certificate-of-a-refused-copy.md) |
| A fast chain of amendments outlived its cancel | [chain-outlived-its-cancel](chain-outlived-its-cancel.md) |
| Clearing four million dead orders took longer than the time allowed for it, and everyone's cancels waited | [clearing-outran-the-executors](clearing-outran-the-executors.md) |
| A replaced key could log in again and withdraw | [ended-keys-still-ran](ended-keys-still-ran.md) |
| Orders that had ended still held labels, showed as open and turned other orders away | [ended-orders-still-counted](ended-orders-still-counted.md) |
| Orders that had expired kept takers from live ones | [expired-orders-blocked-live-ones](expired-orders-blocked-live-ones.md) |
| While expired orders waited to be removed, replicas made different blocks | [expired-orders-split-the-replicas](expired-orders-split-the-replicas.md) |
| Python's `submit(key=…)` said `KeyReused` of the very action that had run | [false-key-reused-in-a-new-market](false-key-reused-in-a-new-market.md) |
| An owner's cancel said that a filled order had never run | [filled-order-never-ran](filled-order-never-ran.md) |
| One cancel-all barred its sender's orders for two hours | [future-cancel-all-bars-orders](future-cancel-all-bars-orders.md) |
| One sender's order was taken for another's with the same key | [key-without-its-sender](key-without-its-sender.md) |
| A liquidation removed a bracket's exit and left its entry | [liquidation-stripped-a-bracket](liquidation-stripped-a-bracket.md) |
| An isolated position silently moved in an order's limit | [margin-moved-a-limit](margin-moved-a-limit.md) |
| The reference model gave a label to an order that replaced itself | [model-labelled-a-self-replace](model-labelled-a-self-replace.md) |
| An owner's cancel-many of its agent's newest amendment left an earlier order of the chain live | [owners-cancel-missed-a-chain](owners-cancel-missed-a-chain.md) |
| Two moves of a stop were both rejected, and removed it | [rejected-move-removed-a-stop](rejected-move-removed-a-stop.md) |
| `tidewater replace --stop` silently ignored the old order's fills | [replace-with-a-stop-ignored-fills](replace-with-a-stop-ignored-fills.md) |
| A mass quote that made a quote smaller removed the stop tied to it | [requote-dropped-its-stop](requote-dropped-its-stop.md) |
| 6,000 post-only orders stopped the venue for over 5 s | [resorted-level-stalls](resorted-level-stalls.md) |
| A retry got its outcome without the `duplicate` mark | [retry-was-not-marked](retry-was-not-marked.md) |
| A stop was disarmed by a move, or armed by an entry that opened nothing | [stop-misjudged-its-entry](stop-misjudged-its-entry.md) |
| A stop that could not finish was not tried again | [stop-was-not-tried-again](stop-was-not-tried-again.md) |
| An amendment forgot a stop's fills, and a replace its pair | [successor-lost-its-legacy](successor-lost-its-legacy.md) |
| An order filled after a supervisor had cancelled it | [supervisors-cancel-was-undone](supervisors-cancel-was-undone.md) |
| A take, or a second sweep, cleared a large sweep's dead orders all at once | [sweeps-cleared-at-once](sweeps-cleared-at-once.md) |
| A dead-man switch removed a reduce-only stop that had fired and rested | [switch-removed-a-fired-stop](switch-removed-a-fired-stop.md) |
| A take that waited for its turn lost its key, and every replica crashed for good | [waiting-take-loses-its-key](waiting-take-loses-its-key.md) |
| A market stop that only closed was rejected whole | [closing-market-stop-was-rejected](closing-market-stop-was-rejected.md) |
| Timers that fell due together removed all their stops in one block | [timers-swept-every-stop](timers-swept-every-stop.md) |
| A stop that fired behind other reduce-only orders was dropped | [covered-stop-was-dropped](covered-stop-was-dropped.md) |
| A grant outlived a supervisor's revocation that had the same key | [grant-tied-with-a-revocation](grant-tied-with-a-revocation.md) |
| Two charges for stops were missing from the table of costs | [cost-table-lacked-stops](cost-table-lacked-stops.md) |
| A plain reduce-only order evicted a stop that had fired | [plain-order-evicted-a-fired-stop](plain-order-evicted-a-fired-stop.md) |
| A holder with no share left could not close in an unsettled market | [close-was-barred-for-its-share](close-was-barred-for-its-share.md) |
| A living client kept a dead one's orders on the book | [clients-shared-a-switch](clients-shared-a-switch.md) |
| "Disarm every switch" was answered `Done`, and left one armed | [disarming-all-left-one-armed](disarming-all-left-one-armed.md) |
