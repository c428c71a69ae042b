# Quiet holders have no rows

## The problem

In `peak-hour` a quarter of a worker's time went on finding each holder's row, for its own copies and for the six other replicas'
reports. The engine's ledger, once awake, more than doubled the cost of a message at 600,000 holders. So an overload made the
machines slower, which lowered the capacity further. Yet a holder that is far below the level is admitted whatever its row says.

## Options

| option | verdict |
|---|---|
| Rows in a dense array, loaded ahead | What there was. Each is still a miss of the cache, and in the engine a hash at each seal |
| Report a holder only once its copies make a quantum | Built with the first forecast. It spared the other replicas, but not the worker itself, and was off in an overload |
| **No row until a holder has sent a small part of a share** | Chosen |

A worker counts holders in 65,536 shared bytes for each class. Those that stay under a threshold go into one sum, which enters the
demand curve as if each were at the threshold. That can only raise the forecast. The floor needs the size of the crowd, and sums
of each replica's count would be up to seven times too high. So one holder in 64 always has a row, and counts as 32.

The engine must be exact, so it shares no counters. It keeps a quiet holder's last period and its cost in the four bytes of the index
that would point to its row. Their cost is paid first. It is at most 20 ms of the budget, so a crowd that wakes at once gets rows and debts.
A verdict therefore reads one running sum. An engine that was split by holder would give each part its own.

## What it costs

In ns a copy, over two runs on a busy machine. The worker's figures are from `cargo run --release -p tidewater-admission --example cost`, and
leave out the other replicas' reports. The ledger's are of `judge` alone at 750,000 a second, with its loading ahead and a checksum every 24 ms.

| | before | after |
|---|---|---|
| A worker: 600,000 holders, under the capacity | 356 to 466 | 20 to 21 |
| 40 holders, under the capacity | 18 to 20 | 39 to 41 |
| 40 holders, at ten times the capacity | 47 to 68 | 50 to 52 |
| 600,000 holders that are all over their share | 395 to 404 | 348 to 395 |
| The ledger: 600,000 holders | 101 to 110, with 374,000 rows | 15 to 16, with none |
| 200 holders | 23 to 34 | 24 to 29 |
| 200 holders, with 72% refused | 44 to 51 | 40 to 41 |

A busy holder costs a worker twice as much as before, which is the forecast's price. Holders that are all over their share still need a row each.

## What else an overload slows

In a profile of `overrun`, the ledger was then 3.5% of the executor. About a fifth went on owners' cancels of orders that had just been throttled, each of which
is remembered for 10 s. The first guess was that those orders are older than the ones that come, so a filter by time would pass few. They are the very
newest, and the filter's misses then cost 6%. They are now filed by the millisecond of their keys. That change was not timed by itself.
