# Workers that only thin a flood: built, and taken out again

## The problem

Once the engine keeps [the ledger](the-ledger.md), two exact deciders stand in a row. What the engine refuses, the workers
have already charged, so small venues admit 88% of their capacity, and a burst at every replica leaves its holder 0.84 shares.
Workers should pass a little more than a share, and let the engine decide.

## What was built

The commit "Let workers thin a flood by a forecast" holds it. Each worker
forecast the level from the last 100 to 200 ms of offers. It passed all of a holder within its floor or 1.25 shares, and of any
other its own part of 1.25 shares. Prepayment, markups, local deficits, the draw and the trim went. Rows existed only for recent
senders, and outside an overload only busy holders were gossiped.

It kept the demand curves instead of running a second ledger. A worker sees one shard, and curves add up across shards, which
debts do not. Heavy lanes also need the level at a second capacity.

| wrong guess | what showed it |
|---|---|
| A bucket's debt can stand while its part of the rate falls | A burst at every replica was followed by 400 ms with nothing: 0.69 shares. The debt was then capped at one message |
| A worker's part can be measured over the whole window | Holders that hop every 30 ms left 14% of the capacity unused. It took a memory of 40 ms, and twice the ration |
| Small shares need leeway of four times their square root | At a share of 1.6 a second that is four shares, so `cheat-wake` passed whole |
| Copies that come in a backlog can be left out of the demand | Full machines deliver everything so. The thinning stopped just when it was needed |

## Results

In virtual time it was the better. With the engine behind fourteen workers, 5 tests still failed, against 10 for the older
workers. On real processes it was the worse. Each figure is from one run.

| run | older workers | forecast |
|---|---|---|
| `saturated`, before the last two fixes: executed a second | 363,000, with no ledger and 0.4% of the time stolen | 167,000, with 5.3% stolen |
| The same: quiet cancels' p99 | 122 ms | 400 ms, and 12 s for the crowd |
| `cheat-wake` after those fixes, on a machine at a load of 250: quiet cancels' p99 | 484 ms | 5,390 ms |
| The same: late copies, and takeovers | 512 and 2 | 6,224 and 20 |

Both sides failed both workloads. The forecast passed `cheat-pulse`, `cheat-pulse-together` and `cheat-keys`.

## Why the older workers stay

The virtual test gives refusals, replication and lateness no cost, and those are what differ. The likely cause, which was not
isolated: a quarter more is replicated, and once cancels wait 125 ms the engine may not refuse them, so that quarter runs too.
Passing one share at most while the heavy lane waits did not end it. A design that fails open under load is worse than one that
is a little unfair.

Not tried: the fixed forecast on a quiet machine, a leeway of 1.05, and the older workers with that leeway.
