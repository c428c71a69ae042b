# Bugs: the operator's tools

| what went wrong | entry |
|---|---|
| A follower that lost `archive = true` deleted the only copy of old blocks | [demoted-archive](demoted-archive.md) |
| A gateway that could not use its public certificate was called ready | [bad-public-certificate-was-ready](bad-public-certificate-was-ready.md) |
| `status` passed a node that had missed a restart and still trusted a dropped authority | [dropped-authority-still-trusted](dropped-authority-still-trusted.md) |
| With one replica down, `init` accepted a move of three others, and `status` then gave a cure that failed | [move-stopped-the-venue](move-stopped-the-venue.md) |
| A host that missed a change of the number of workers exited in a loop | [absent-host-after-resharding](absent-host-after-resharding.md) |
| A change of region swapped an archive with a plain follower, which deleted the old blocks | [archive-swapped-by-a-region](archive-swapped-by-a-region.md) |
| A node with an empty cluster file, authority or key was restarted for ever | [bad-file-restarts-for-ever](bad-file-restarts-for-ever.md) |
| With the logs blocked, one replica's death froze the other six | [blocked-log-froze-the-venue](blocked-log-froze-the-venue.md) |
| `enrol` credited 2 for a deposit typed as `2,500.50` | [enrol-cuts-a-deposit](enrol-cuts-a-deposit.md) |
| `enrol` exited 0 although a holder's weight was not the file's | [enrol-ignores-weight](enrol-ignores-weight.md) |
| `enrol` passed over an amount that began with its currency's code | [enrol-missed-a-currency-code](enrol-missed-a-currency-code.md) |
| `enrol` passed over amounts such as `US$700.00` | [enrol-missed-other-currencies](enrol-missed-other-currencies.md) |
| `enrol` credited 25.000 as 25 in a file with decimal commas | [enrol-mixes-conventions](enrol-mixes-conventions.md) |
| One mistyped amount still made `enrol` credit a thousandth of the others | [enrol-one-slip-decides](enrol-one-slip-decides.md) |
| `enrol` passed over rows and amounts, and exited 0 | [enrol-passes-over-rows](enrol-passes-over-rows.md) |
| `enrol` credited a slip's number, a year, or a thousandth of the deposit | [enrol-trusts-a-slip](enrol-trusts-a-slip.md) |
| Deleting a gateway from the cluster file left it in, and shut out another | [gateway-deleted-by-hand](gateway-deleted-by-hand.md) |
| A key file named by a number sent `open-account`'s money to another customer | [key-file-named-by-number](key-file-named-by-number.md) |
| Deleting one of two like nodes on a host made `init` remove the other | [like-nodes-swapped](like-nodes-swapped.md) |
| `operator log` named the new key for deposits that the old one had made under rules 2 | [log-named-the-wrong-key](log-named-the-wrong-key.md) |
| After the upgrade, `operator log` left out all that the operator had done under 0.1.0 | [log-omitted-the-release](log-omitted-the-release.md) |
| Two archives that move at once can swap numbers | [moved-archives-swap-numbers](moved-archives-swap-numbers.md) |
| A gateway went back to a worker that the leader had not heard of yet, and a message was late | [moved-before-the-leader-knew](moved-before-the-leader-knew.md) |
| `init` gave a moved follower the number of a deleted one | [moved-follower-renumbered](moved-follower-renumbered.md) |
| `replace-key` said that it had kept the old key, and the file was empty | [old-key-kept-as-an-empty-file](old-key-kept-as-an-empty-file.md) |
| When none of the oracle's JSON prices could be read, only the first was named | [only-first-bad-price-named](only-first-bad-price-named.md) |
| The page left out recent trades, called a delisted market halted, and kept its first cluster file | [page-trades-and-markets](page-trades-and-markets.md) |
| `private = false` left a proxy in front of a private gateway | [private-gateway-took-a-public-address](private-gateway-took-a-public-address.md) |
| A proxy in front of a loopback gateway made it public, while the venue trusted it as private | [proxy-before-private-gateway](proxy-before-private-gateway.md) |
| A gateway went on showing a deleted public certificate, and never read a key that `chown` had made readable | [public-certificate-not-read-again](public-certificate-not-read-again.md) |
| The thief of a removed gateway's key can pose as a gateway to clients | [removed-gateway-poses-to-clients](removed-gateway-poses-to-clients.md) |
| A removed gateway went on reading through a follower | [removed-gateway-reads-follower](removed-gateway-reads-follower.md) |
| After a reordering, new addresses gave replicas other numbers | [reordered-list-renumbered](reordered-list-renumbered.md) |
| `replace-key operator` destroyed the key that every earlier backup needs | [replace-key-destroys-old-key](replace-key-destroys-old-key.md) |
| `replace-key` trusted a left-over file, and could destroy the only operator key | [replace-key-left-over-file](replace-key-left-over-file.md) |
| `replace-key NAME` could hand one customer's account to another's key file | [replace-key-took-another-account](replace-key-took-another-account.md) |
| Editing the host list renumbered the replicas, and an empty venue began in the old one's place | [replicas-renumbered](replicas-renumbered.md) |
| No alert fired while nodes differed in `[history]`, the store or their private gateways | [settings-differ-unseen](settings-differ-unseen.md) |
| New addresses that overlapped the old began an empty venue | [shifted-addresses](shifted-addresses.md) |
| A key that had been shut out still read every admin endpoint | [shut-out-key-reads-admin](shut-out-key-reads-admin.md) |
| Replacing machines with `status` green at each step lost the archive | [status-before-archive](status-before-archive.md) |
| `status` and the page said "Orders can run" with four workers of a shard down | [status-ignores-workers](status-ignores-workers.md) |
| `status` exited 0 while the only archive had a hole | [status-passed-a-hole](status-passed-a-hole.md) |
| `status` exited 0 while the only archive lacked some blocks' input | [status-passed-records-without-input](status-passed-records-without-input.md) |
| `trace` left out the take that filled an order, and said that a quote which traded never ran | [trace-leaves-out-takes](trace-leaves-out-takes.md) |
| `trace` showed another sender's message that had the same key | [trace-mixed-senders](trace-mixed-senders.md) |
| The page showed unknowns as 0, a delisted market was called halted, and `trace` counted a throttle twice | [unknowns-shown-as-values](unknowns-shown-as-values.md) |
| A cluster file that was unreadable at first was never read | [unreadable-file-never-read](unreadable-file-never-read.md) |
| A node wrote into a volume that was mounted while it ran | [volume-mounted-under-a-node](volume-mounted-under-a-node.md) |
| A region with only a follower set the whole venue's timers | [far-follower-set-the-timers](far-follower-set-the-timers.md) |
| The operator's log stopped at the first block of an epoch | [log-stopped-at-an-epoch](log-stopped-at-an-epoch.md) |
| Two approvals at once paid one proposal twice, and a dropped one paid | [one-proposal-paid-twice](one-proposal-paid-twice.md) |
| The role `markets` moved 98% of a customer's money with no second key | [markets-role-moves-money](markets-role-moves-money.md) |
| A deposit that was never credited was answered as a repeat | [unpaid-deposit-called-paid](unpaid-deposit-called-paid.md) |
| A removed oracle's key still logged in and minted keys | [removed-oracles-key-lives-on](removed-oracles-key-lives-on.md) |
| An expired proposal was paid while the clock was unconfirmed | [payments-on-an-unconfirmed-clock](payments-on-an-unconfirmed-clock.md) |
| A gateway that nobody marked private took the operator's key | [unmarked-gateway-is-private](unmarked-gateway-is-private.md) |
| `status --ok-to-stop` cleared three kinds of stop that ended trading | [ok-to-stop-ends-trading](ok-to-stop-ends-trading.md) |
| A carriage return in a reference let one wire be credited twice | [unseen-character-in-a-reference](unseen-character-in-a-reference.md) |
| The reader and named keys were refused `WorkingOrders` | [reader-cannot-read-working-orders](reader-cannot-read-working-orders.md) |
| A key with a limit of 0 renewed a spent cover | [spent-cover-renewed-alone](spent-cover-renewed-alone.md) |
| One key could pass 5% of every trade to a maker, or have a market's holders liquidated | [terms-move-money-alone](terms-move-money-alone.md) |
| A named key could move two days' limits around midnight | [two-limits-around-midnight](two-limits-around-midnight.md) |
| A proposal outlived the role that had allowed it | [proposal-outlives-its-role](proposal-outlives-its-role.md) |
| The steps for a stolen key left the thief a key and a switch | [thief-outlasts-the-recovery](thief-outlasts-the-recovery.md) |
| Two runs of `init` shut out four replicas at once | [two-inits-shut-out-four](two-inits-shut-out-four.md) |
| `init` left a worker on a host that it called shut out, and a refused run changed the authority | [init-does-other-than-it-says](init-does-other-than-it-says.md) |
| `init`, `replace-key` and `open-account` misled when they were run again after a kill | [second-run-misleads](second-run-misleads.md) |
| `status` said `no_quorum` while orders ran | [no-quorum-while-orders-run](no-quorum-while-orders-run.md) |
| `status`, `trading` and the operator's page called reduce-only markets open | [reduce-only-called-open](reduce-only-called-open.md) |
| `status` cleared a venue with wrong clocks or old cluster files, and the stop of its last quick gateway | [status-passes-old-members-and-clocks](status-passes-old-members-and-clocks.md) |
| A running node followed an older cluster file | [node-follows-an-older-file](node-follows-an-older-file.md) |
| `trace` denied a throttle | [trace-denies-a-throttle](trace-denies-a-throttle.md) |
| `trace` showed no order or take for a cancel by label, a cancel-all or an empty mass quote | [trace-of-other-cancels](trace-of-other-cancels.md) |
| `watch account` printed a rejected order in a new market as null | [watch-hides-a-rejected-order](watch-hides-a-rejected-order.md) |
| The JSON API could call a new market unknown for 5 ms | [new-market-unknown-for-5-ms](new-market-unknown-for-5-ms.md) |
| A reference from 0.4.0 vouched for a payment that was never made | [old-reference-vouches-for-another](old-reference-vouches-for-another.md) |
| The certificate's form showed a parser's error, and was wider than a small phone | [certificate-form](certificate-form.md) |
| The manual's upgrade from before 0.4.0 left a venue on rules 4 | [manual-leaves-out-finalize](manual-leaves-out-finalize.md) |
| A store that hung or was down went unseen until the next span | [store-was-down-unseen](store-was-down-unseen.md) |
| `backup` never ended, and `finalize` did nothing and exited 0, beside one stray machine | [commands-believed-a-stray](commands-believed-a-stray.md) |
| `status` advised moving the data of a worker that had long followed its primary | [stale-advice-to-move-data](stale-advice-to-move-data.md) |
| `trace` charged a gateway's stall to the customer | [trace-hid-a-gateways-stall](trace-hid-a-gateways-stall.md) |
| A throttled maker was shown as not throttled, and its figures jumped | [throttled-maker-shown-as-admitted](throttled-maker-shown-as-admitted.md) |
| A panel of the dashboard had no data, and its test failed by chance | [a-gateways-wait-had-no-series](a-gateways-wait-had-no-series.md) |
| `apply` handed out a forced start that was only planned | [apply-handed-out-an-unused-plan](apply-handed-out-an-unused-plan.md) |
| `apply` let `everything = true` go, and the only copy of old blocks was deleted | [apply-let-everything-go](apply-let-everything-go.md) |
| `apply` shut out the only archive that had the old blocks | [apply-shut-out-the-only-archive](apply-shut-out-the-only-archive.md) |
| `apply` shut out the relays that every gateway still used | [apply-shut-out-the-relays-in-use](apply-shut-out-the-relays-in-use.md) |
| `apply` from a backup of the folder brought back a limit unseen, and old blocks were deleted | [apply-trusted-the-folders-settings](apply-trusted-the-folders-settings.md) |
| An archive that was cut off counted as having every block | [archive-that-was-behind-counted-as-whole](archive-that-was-behind-counted-as-whole.md) |
| `operator enrol` could not finish over a slow path | [enrol-over-a-slow-path](enrol-over-a-slow-path.md) |
| The oracle's price lay outside the sound sources', with one of three wrong | [feeder-price-outside-the-sound-sources](feeder-price-outside-the-sound-sources.md) |
| `tidewater oracle` stretched a wick of half a second, and a sound account was liquidated | [feeder-stretched-a-wick](feeder-stretched-a-wick.md) |
| A backup of the folder undid a move, and let a removed gateway back in | [old-folder-let-a-gateway-back-in](old-folder-let-a-gateway-back-in.md) |
| A removed archive's number came back as a plain follower, which deleted the only copy of old blocks | [removed-archive-came-back-plain](removed-archive-came-back-plain.md) |
| After `first_port` changed, `status` saw no node, and never allowed the first restart | [status-blind-after-first-port](status-blind-after-first-port.md) |
| `up --still` undid a price that was posted by hand, and answered `done` | [still-venue-undid-a-price](still-venue-undid-a-price.md) |
| Under a limit on addresses a primary aborted by chance, and named no cause | [a-limit-on-addresses-aborted-a-primary](a-limit-on-addresses-aborted-a-primary.md) |
| The metrics counted a take that was cut short as admitted | [cut-take-counted-as-admitted](cut-take-counted-as-admitted.md) |
| `trace` said that nothing had held a cancel up when it could not know | [trace-blamed-the-customer](trace-blamed-the-customer.md) |
