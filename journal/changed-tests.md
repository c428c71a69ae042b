# Tests that changed with the first fixes of 0.5.0

**Judged by** a model that had written neither the tests nor the changes, from the diffs. It ran nothing. It read only part of the
engine's reference model, and few of the new tests. No workload changed, and nor did `docs/promises.md`.

It read from 0e7f5e17 to a73cacee.

## Looser, without good cause

All but the ordering model's have been put back. `Steps::begin` has its 60 s again, and the live upgrades run apart from other tests.

| change | why | to put back |
|---|---|---|
| Every venue of `tests/clients` gets `--outage-ms`, even by `start_for_faults` (1,000) | That figure is also the ledger's `stall_ms`, which goes from 250 to 1,000. A take's allowance becomes 250 ms, and a cancel can be refused for 500 ms, not 125. So these tests run other shares than a real venue | `start_for_faults` sets no such variable. Use it in `admission.rs`'s three tests of floods, and `http.rs`'s of a cut and a throttle |
| 30 s for an outage in `relays.rs`, `page.rs` and `a_gateway_that_is_told_to_stop_answers_every_request_first` | They are about a failover or an outage. A gateway now bears a silent feed for 60 s, not 2, and holds a copy for 30 s, not 1 | `start_for_faults` |
| The ordering model always has `has_witnesses: true` | Until `finalize` a venue runs with `false`. Neither that nor the change from one to the other is modelled now. Witnesses only add quorums, so the loss is mostly of the checks that the venue goes on | Run `after_a_strike_it_takes_three_of_the_four_…` with both |
| `an_engine_that_was_copied_ahead_…` compares no bodies in seeds that begin under rules 4 | They may differ only once the rules have changed. Each of the two old cases also fell from 50 seeds to 33 | Excuse only `first == V4 && ahead.rules() != first`. Run 150 seeds |

## The test was wrong, and its replacement is right

| change | why |
|---|---|
| 30 s for an outage in the other tests of clients, of upgrades and of `up` | They are about what is read, not how soon. Their retries are gone, so any reopening or `unavailable` now fails them |
| The audit allows a reopening that the venue timed, if clients waited for half of it | The contract demands one when a shard's cancels get no certificate. Its limit for fills is stricter than before, and six plants cover both sides. Any copy's wait counts, not only a cancel's |
| The checker demands a reopening only while a fault was surely in force | A fault that has not struck is no outage. It has a planted breach |
| A plant with nothing to spoil gets up to two longer runs | Each run is judged in full, and a plant that is never caught still fails |
| `every_key_and_event_does_what_it_says` may run again, ten times slower | Only if some kind of event never happened. No violation is retried. It prints why |
| `senders_turn_from_a_deaf_gateway_…` allows a third copy near a slow reply | A second slow gateway rightly causes one. With no slow reply it is as before. With one, the number of copies has no bound: seven would do |
| The simulator's `uncertified` also reads a primary's disk | The contract says a replica's disks. Only completed writes count, as before |
| The checker lets a fired reduce-only stop outlive three kinds of sweep | The manual promises that. A cancel-all and a revocation still end it, and a planted test shows the first |
| The search allows 0.001 of dust to a debtor that became a backer in that block | The same allowance as for one that did so a block earlier. It does not check that there is a ring, and never did |
| The audit lets deleveraging give back under a tick a lot | Rules 5 do so, and the fee must equal the rebate. The new plant is far beyond the limit: exactly one tick would test it |
| A liquidation's maker pays 0, and some figures of the engine's tests moved | They follow the manual |
| Expired orders are not listed; `ReferenceTaken`; an unmarked gateway is public | Each test had pinned a bug |
| The backup of a follower that hears no replica exits 1 | It cannot tell that from a partition. The block reached is still checked |
| Pulls take nothing from any share | The figures are as exact. This changes a sentence of the manual, in the trader's favour |
| `test_risk.py`'s second price, and `stolen_gateway.rs`'s wait | 102 is now rightly pending. A login that succeeds still fails the test |
| Waits for `Committed`, for fetched blocks, for ports and for links; the backup that is made again | Each raced with something that is not promised to be at once. Every backup made must still verify |
| 1,200 blocks in place of 120 s, twice | What is awaited is counted in blocks. A venue that stops still fails |

## As strict, or stricter

| change | remark |
|---|---|
| Retries taken out of the Python, TypeScript and Hyperliquid tests; `trade_on`; ten outages at most in a set-up | Stricter. Hyperliquid's `settle()` still hides how stale another gateway's read is, as `take_turn` did |
| 300 s for each Hyperliquid test, not 600 s for all | It only catches a hang |
| Steps are ready within 10 s, not 60 | Stricter, but see below |
| Two planted bugs have other ambushes, and the count stops at 8 | The bar is the same, and CI now runs it. A better trap is the right cure |
| Frugal venues; 64 places in the API's test; real disks; keeping clear of the hour | Only the demo now runs with full reserves, and no test fills the API's 8,192 places |
| `check_savings`, the search's lost excuse, its oracles and its new invariant | Stricter. Pinned seeds may no longer take the paths for which they were pinned |
| `goes_on` proposes two anchors a round | The cases that must not go on get more chances too |
| The pinned state hash stays under rules 4 | Right. Rules 5 need their own before their release |
| The gateway's, executor's and admission's rigs; the certificates' test; numbers of rules; moved interfaces | The same assertions |

## What can fail by chance

| test | how | cure |
|---|---|---|
| `test_ccxt_turns_the_dead_man_switch_off` | It can pass for nothing: after a delay of 1 s the switch fires before the order rests | Minor: it cannot fail a right venue |
| `Steps::begin` | Three processes must start, log in and quote within 10 s. Several short stalls add up to that with no key expiring. 8 s has failed CI before | Time each login, or allow 60 s here |
| `tests/live_upgrade` | Release 0.4.0 ignores `--frugal`, so two venues take their full reserves beside tests with the limit of 1 s | Run them alone, as the demo is |
| `costly_messages_are_throttled_…` | Twice saw no throttle under load. The larger allowance above may be part of why. Not shown | As above |
| `each_ambush_catches_its_bug_…` and the property tests | The same code always gets the same verdict, but an unrelated edit draws anew | Run CI on the final commit |

## Two claims that nothing can be done

| claim | verdict |
|---|---|
| No rule both spares a slip and keeps up with a slide of 1% a second | **Agreed, on a premise that the proof must state.** Its figures are right. The two runs are alike until 1.6 s, and from then on no bid avoids a deficit. But at 1.8 s the fall has stood for a second, and the bid of 97.9 is there. A sale to it lacks 500. Had the winner paid that in cash, it would keep its position and 47,500, not 20,500, and the tester's script would pass. So the proof holds if nobody else pays for a sale below the bankruptcy price. That is today's rule, and it keeps a friend's low bid from taking winners' money. `slip-or-slide.md` should list that option, and has no figures for acting where the book agrees |
| Blocks before a hole at a restore by 0.2.0 cannot be shown to be of this history | **Not proved for the tester's case.** It is not so that only a child's header commits to a block. The cluster file keeps `restore.backup`, which is a hash of the names and contents of all the restored backup's files. A `backup.toml` that matches it shows each piece that it lists to have been restored. A restore that went back further would have another hash. In the tester's case the backup is still there, and is of epoch 0. So a command could check it and vouch for the pieces. A node alone could do so only while it has, or can rebuild, all of those files. The claim holds where they and the list are gone, and for forced starts |
