# An overload's first second

## The problem

Ten times the machines' speed, counted in cost, had never been offered. `overrun`, `costly` and `crash-closers` failed, and `big-burst`
throttled makers whose burst had already ended.

The simulator can offer that much, since it can hold an executor for a message's list price while the engine rejects the message at
once. In `story/tenfold.rs`, 200 holders offer 5 million a second to executors of 500,000, under the default ceiling. As first run, quiet
cancels had a p99 of 440 to 1,100 ms, and each kind of flood broke `late` or `stalled`.

Part of that was the simulator's own: an executor reported its work before it was held for it, so the pacer saw no limit to its speed.
Replies now leave when the work ends. The old code was not run again after that.

## The rules that were changed

Figures are from one seed, and are quiet cancels' p99 in the first second unless they say otherwise.

| rule | what showed it |
|---|---|
| The pacer counts list price, and not bytes. An executor's turn ends by it too | Counting both left mass quotes at 284 ms with 60 late, since a pull has a ladder's bytes and little of its work. With price alone, 92 ms and none |
| In an overloaded class, a message that is larger than its holder's allowance is heavy | Each holder's first grant of 1,000 markets was light: 263 ms, and then 94 |
| A seal's deadline counts from when the executors made the block whose watermarks it needs | A seal that had waited for slow executors went out the moment that they moved. Three messages were late, and then none |
| A backlog is the work that is held, and not the age of its oldest batch | Age rises by at most a second a second, and goes on rising after a burst has ended. Not measured alone |
| A long backlog is worked off at 30% of the speed, and not 60% | A flood begins with a second's work or more, since a signal must pass. `overrun` paid that back for 3 s, and `unfair` begins after 2. Not measured alone |
| No capacity is set for a backlog under 100 ms, or for one that will be gone within a second of its peak | On real processes `big-burst` now throttled nobody, in one run |
| A queue that has emptied within two blocks is no backlog | With seals of 80 ms in every 90, the figure never rose. A longer span would have delayed the onset too |
| Pulls beyond the floor are heavy | On real processes 200,000 a second fitted the cancels' guarantee, and so were never paced. On different hosts, 549 ms and then 379 |
| Commits clear dead orders | In `costly` a slice grew with its block, and the block with its slice, until seals took over 100 ms each |
| Takes' steps count in the speed at which held batches could run | In `crash-closers` the leader took its backlog for 380 ms, and sealed without the makers' last cancels. The takes behind those were late. One short run has passed since, on a faster engine too |

| simulated flood; 26 ms when calm | first second | the next three | promises |
|---|---|---|---|
| Cancels, 100 to a message | 89 | 69, 56, 35 | Kept |
| Mass quotes | 81 | Not run | Kept |
| Grants | 101 | 68, 61, 58 | Kept. An earlier build gave a holder 6 grants in a window, where 5.8 were allowed |
| Cancels, with only two other holders | 325 | Not run | Kept |

The aim of twice the calm figure is missed. The pacer keeps 20 ms of work at the executors, and first guesses that they run a million a second.
A signal needs both. In the last row the floors alone come to 900,000 a second, and what keeps to a floor is never held back.

## Real processes

These are single runs on 32 cores, the first two pairs in turn. From 5 to 12% of the time was stolen, but only 1.4% in `tenfold`'s second run.
They lack the two rules on pulls and steps.

| | before | after |
|---|---|---|
| `overrun`: executed a second once settled | 280,000 to 440,000 | 420,000 to 510,000 |
| `unfair`, late throttles, stalls | 3,073; 59; 1 | 219; 1; 0 |
| `tenfold`: late, `wrongly_throttled`, stalls | 8,125; 402; 6 | 1,139; 78; 3 |
| Quiet cancels in its first second, against 30 to 40 when calm | 737 ms | 549 ms |
| `costly` | | 84 late, 123 `unfair` |
| `crash-closers`, twice | | 9,678 and 75 late |
| `big-burst` | | None throttled, 545,000 late, a p99 of 680 ms |

On another machine, with pulls paced, a short `tenfold` had 662 late and no wrong throttle or stall.

A short `saturated` fails there with the old rules and the new, though its last three full runs had passed elsewhere. Executors carry the whole flood for
up to a second, and then stand still at times. The new build also has a faster engine and a smaller reserve of memory.

| short `saturated` | late | `wrongly_throttled` | `unfair` | executed in its last second |
|---|---|---|---|---|
| New rules, but for that on steps | 0 | 17 | 0 | 551,000 |
| New rules | 199 | 704 | 0 | 610,000 |
| Old rules, straight after | 1,504 | 469 | 3 | 420,000 |
| New rules, beside a whole test suite | 8,263 | 68,155 | 1,039 | 218,000 |
| Again beside other load | 2,481 | 1,622 | 1,595 | 48,000 |

The old rules were not run on so busy a host, so that last fall is unexplained. The deeper cut in capacity may add to it.

## Wrong guesses

- **That refusing makes `overrun` slow, or that its capacity is found too low.** The ledger is 4% of the executor, and executors were busy 95 to 100% of
  the time. They take 1.3 to 1.8 µs for a message of that mix. Its first second only seems faster because the report counts a backlog by when it was sent. Storing
  owners' early cancels was 13%, and now loads ahead.
- **That a seal's million steps made the closers late.** With a quarter more, 4,865 were still late. The seal's `complete` trailed by 169 ms, which led to the last rule above.
- **That the smallest venue's debts were still filling.** Over 16 s it admits from 93 to 113%, in waves about 7 s apart, as if its holders fell due
  together. Paying debts 4% more slowly, while they exceed half a second of the capacity, ended the excess. Another window then had 89.6%.

## What is left, in order

1. Three seeds each of `saturated`, `crash-closers`, `tenfold` and the `cheat-` files on an idle machine. `peak-hour` was not run for these rules.
2. The executor's speed binds `overrun`, `big-burst` and `costly`. In `costly` it is 57% busy before the sweep, and full in it, so the capacity falls under that file's floor.
3. Page faults are a fifth of the executor's time in `crash-closers`, and much of it in a flood's first 3 s.
4. A pull costs 1, but carries its whole ladder into the block, and takes some microseconds. So `tenfold` settles at 200,000 to 330,000. It should carry only a hash of its quotes.
   By reading, the checker also counts a pull that ends as `Superseded` as an admitted mass quote, so that file's `unfair` is not to be trusted.
5. A retry behind a copy that is then refused. Workers could batch retries while the venue throttles, but each holder then needs a bound on them that uses no share.
6. `Bill` stays, since it alone feeds `cost_percent`, which 0.3.0 promised. A gateway could work that out, but only for its own clients.
   Trials and pulls stay for [the old reasons](one-hedged-request.md#what-was-left).
