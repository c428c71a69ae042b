# Judging the engine by the released one

**The problem.** The engine is to be rewritten for speed with no change of rules. The reference model knows no costs, ledger of shares or hashes, and
the recordings cover only rules 4. Nothing could say that a rewrite makes 0.5.0's very blocks.

**The design.** The frozen copy of 0.5.0's engine and the live one get the same calls, and everything that an executor takes from them is compared as
bytes: records, headers, notices, refusals, details, bills, the ledger's figures, 31 kinds of query, and retired keys. Each also loads the other's snapshots.
Half of the seeds then go on from those, and half never restart, so that derived state can drift. The copy has no lean path, so it judges that too.

It runs twice, since neither build alone is enough. With tiny limits, eight accounts meet every budget. With the real ones, runs of quotes stay on the
short way for longer. Two of the planted bugs below were caught only with the real limits.

The test asserts that each of rules 5's 61 kinds of message has run without being rejected, both while the ledger of shares sleeps and while it is awake.

**Planted bugs.** We drew 24 of the engine's comparisons at random and made each wrong by one, `<` for `<=` or the reverse, one at a time. That is the
smallest mistake that a rewrite can make. The run is the usual one: 300 seeds, and 5.5 million entries in each build.

| traffic | caught |
|---|---|
| The existing rough traffic, with the rarer messages and makers' long runs | 14 of 24 |
| Also messages that take an account to the very unit at which its margin ends | 18 of 24 |

Five of the first row's misses were comparisons of money, where chance seldom hits equality. So the traffic now reads an account's margin, and withdraws, deposits or
prices to its edge or one unit beside it. That caught all five. It moved the seeds, and one that the first row had caught at seed 149 was then missed.

**A wrong first guess.** With the ledger awake in half of the seeds and tiny capacities, 52% of all entries were refused and tested little. Now about a fifth are.

**Rules 6** have no release to judge them. The same traffic and the same comparisons run against the live engine with every shortcut off. A third
engine restarts at random, with or without shortcuts, and must make the same blocks. It also writes snapshots several blocks late, as a node does.
Only its blocks are compared, since a restart forgets which copies await a second notice. This judges shortcuts and derived state, and no rule.

**What it does not cover.** A mistake in rules 6's own few changes, and
batches with a malformed end, which the copy cannot be given.

## Chains' cancels and labels' fences

Under rules 7, two seeds in 13 also send `CancelChains` and `FenceLabel`, both here and against the reference model. The others draw the same numbers as before, and so do all of the model's pinned seeds.
The model agreed at once, so I planted five mistakes in the engine, and it caught each: an agent's root that is spared, a chain that is called gone though an earlier order was removed, an
ambiguous chain that is not called so, a fence that forgets orders on their way, and one that spares queued orders.
