# Workers only thin a flood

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

## Taken out on a wrong measurement

In virtual time it was the better. On a machine at a load of 250, and on one with 5.3% of its time stolen, it was far worse, so it was taken out.
The two commits were then played in turn on 32 idle cores. Lists are by seed.

| | older workers | first forecast |
|---|---|---|
| `saturated`: executed a second once settled, in thousands | 420, 520, 560 | 470, 530, 520 |
| Late | 33, 0, 139 | 0, 0, 0 |
| `wrongly_throttled` | 2,699, 12, 0 | 3,492, 856, 0 |
| `unfair` | 47, 0, 0 | 14, 0, 4 |
| Quiet cancels' p99 in a settled second, about | 65 ms | 105 ms |
| `overrun`: executed a second, in thousands | 200 | 240 |
| Late, and `wrongly_throttled` | 5,125 and 63,253 | 96 and 13,818 |
| The crowd's cancel p99 | 1.9 s | 10.6 s |

So it was no worse but for a standing queue. That is arithmetic: the capacity is 90% of the speed at which executors take entries in, refused ones too, and
1.25 times that is 112%. The queue then makes cancels too old to refuse.

## The rules that were changed

| rule | or else |
|---|---|
| The leeway is 1.05 where the machines set the capacity, or where a holder's copies all come late. Elsewhere it adds 15,000 a second, up to 1.4 | That queue stands, and a slow link buys share. Passing less than a share to drain it, as the first forecast did, broke `unfair` |
| In an overload's first second, a worker whose heavy lane waits holds throttled holders to their share of 250,000 | `overrun` passed 900,000 before a block lowered the capacity, and the backlog grew to 2.7 s |
| Heaviness goes by when copies arrived | A backlog made a holder heavy, and so took its credit away |
| Heavy copies draw only what went unused, and arrears take a twelfth of the capacity at most | A flooder's backlog lowered the level from 1,300 to 600, and throttled its neighbour |
| Allowances add up to 100 ms of the budget, not 125 | The difference was paid back at once, so a signal got 79% of the capacity for 150 ms |
| A class claims at least what its floors admit | A crowd's floors came on top of the capacity |
| A take's allowance lasts as long as recent blocks, up to 200 ms | See below |
| A gateway sends a cancel again if the engine's refusal of it comes after 200 ms | An executor that is behind tells of throttles too late. Every `wrongly_throttled` that was looked at was such a late one |

`costly` broke `unfair` only while its sweeps made blocks long. In virtual time, with blocks of 200 ms for 1.8 s:

| a take's allowance | the last costly holder's worst window, in shares | the capacity used |
|---|---|---|
| 100 ms | 0.08 | 99 to 107% |
| Three quarters of the last block | 0.08 | 93 to 111% |
| Five quarters of it | 0.89 | 87 to 112% |
| The last block, with no credit for that time | 0.89 | 93 to 108% |
| **The same, falling by 1 ms a block** | 0.91 | 94 to 108% |

Giving each holder its own fraction of a message, so that tiny shares do not all fall due together, made the smallest venue no better: 114% against 112%.

## Results

Each column had another host, and the machines' speed was raised meanwhile in other ways. So no rule was measured by itself on real processes.

| on 32 cores | without the last two rules | with all |
|---|---|---|
| `saturated` | Of two runs, one had 158 late throttles | Three of three exit 0 |
| `overrun` | 450,000 a second, none late, 700 late throttles | 390,000, none late or wrongly throttled |
| The twelve `cheat-` files | All exit 0 | All but one, which had 45% of its time stolen |
| `costly` | 72 late, 520 `unfair` | 928, 151 and 0 late; 255, 222 and 256 `unfair` |
| `crash-closers` | 15,896 and 3,615 late | 0 and 44 late |
| `signal-burst` | | Exits 0 |

## Limits of any design

- Where the floor is the share, costly takes get 1.16 floors. A holder whose link stalls by 50 ms sends 1.15 within the promise.
- A stall on the holders' own links looks like a silence and then a burst. At most 200 ms of it may be made up, so one of over 400 ms leaves under 90% used.
  Allowing an excess of 300, 400 or 600 ms left a stall of 500 ms at 82%. No allowance can do: at 2.4 times the capacity, admitting the first *x* ms' worth of the burst needs
  *x* under 343 for the 2 s that end there, and over 720 for those that begin there. Copies would have to be drawn from the whole burst, whose length is not known. That was not built.
  The contract excuses `unfair` around such a fault.

## What was left, in order

[A later entry](the-first-second.md) takes these up.

1. `costly`. Clearing four million orders makes blocks last over 200 ms. The first window to fail then had 111 and 116% of the capacity in two runs, and 0.88
   shares in the third. Clear dead orders between seals, and out of the capacity.
2. `crash-closers`. Its 300,000 fills take two seals of about 200 ms. Fewer steps to a seal would make the last closers late, so fills must get cheaper.
3. `overrun`'s floor. Executors that take in 1.5 million a second before the first throttle run about 600,000 after it. Most of a throttled crowd's cancels then miss their
   orders or follow them closely, and both are slow paths. The generator and the gateways also take cores from them.
4. Quiet cancels' p99 reaches 130 to 300 ms in an overload's first second, against an aim of 58. Ten times the speed at rest has not been offered, since one machine cannot generate it.
5. A venue of 134 a second, and a retry behind a copy that is then refused. Each has a test that is expected to fail.
6. Executors still send workers a `Bill`. It only feeds the `cost_percent` that `usage` shows.
