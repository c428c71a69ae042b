# The executor against 0.5.0: labels, seals, debtors and long commits

## The problem

The executor's one thread limits every large load, and its benchmark sent only plain orders. New rows showed what that hid. In ns an entry on a
busy machine, where `sustained` took about 350: labels 3,750, limits on grants 1,200, chosen leverage 925, deadlines 920, mass quotes 740, and all
together 5,000. [One direct path](one-direct-path.md) and [flat tables](flat-tables.md) have the other changes.

## What each change gained

These are from one build with all of them, against the build before, in one run each under a load of 70. The engines were not yet on one core, so a
figure may be a tenth out. Each row was chosen to show one change.

| change | row | CPU time, or longest commit |
|---|---|---|
| Labels are found by hashes that can be prefetched, where a tree and a map held every one. Only a label that orders share gets a list. Decoding one does not allocate | `labels` | 0.35 |
| Filled takes lie in the keys' buckets of time, and changed levels are sorted by radix | `peak-hour` | 0.89, of which the profile explains only 0.04 |
| Parked debtors lie in a list for each end of debt, and parking no longer has a row hashed again | `debtors` | 0.80, of which it explains about 0.07 |
| A sweep of stops loads ahead, and looks each stop up once | `swept-stops` | 43 to 27 ms |
| A long walk of the book loads its rows ahead, and what its fills change only once it is carried out | `costly` | 83 to 52 ms |
| Liquidation loads its next pools, and a deal's counterparts | `crash` | 35 to 38 ms |

**I took the last one out again in 87bf702f, and that may have been wrong.** With it, one later run on one core had 31 ms against 0.5.0's 35. Without
it, three had 43, 38 and 32 against 40, 35 and 28. Other changes came between those builds, so try reverting that commit first.

## Where it stands

[The manual](../docs/performance.md#the-executor) has each run, of 87bf702f. **Only real traffic and the sweep of stops meet their targets.**

| | now | needed |
|---|---|---|
| A cancel in a burst; with the ledger awake | 0.86 to 0.94; 0.81 to 0.85 | 0.5; 0.6 |
| `sustained` | 0.95 | 0.6 |
| `peak-hour` | 0.81 to 0.85 | 0.5 |
| Real traffic | 0.31, which is over three times plain traffic | 0.5 |
| The longest commit of `crash`, `costly` and a sweep of stops | 32 to 43 ms, 73, and 16. An earlier build had 31, 49 and 28 | 25 |

The CPU time of all threads together was within 5% of 0.5.0's on the plain loads. The checkout had the `quick` profile, which once
[cost up to 7%](quick-builds.md). It has not been timed as a release, for x86-64-v3, or with profile-guided optimisation. One run of `debtors` had a commit of 17 ms
against 10, and another 8 against 11. That was not traced.

## The roofline

A core does at most four or five instructions a cycle at 3 GHz, and a miss in a batch of prefetches costs 5 to 15 ns. The two hardly overlap here.
An entry of `sustained` takes about 2,750 instructions, or 200 ns at that rate, and by my count eight misses, or 80 ns. That is 280, against 310 to
390. **So this code is within 1.1 to 1.4 times of what its instructions allow, and only fewer instructions or more threads can reach 0.6.** In a profile,
running the pieces took 33% of the thread and loading them 16%, and no other function over 4%.

## What was not built

| idea | why |
|---|---|
| Hashing, notices and the copying of batches on another thread | In a profile of `peak-hour` they were 1.7%, under 1% and about 3%, and BLAKE3 is 3% of `sustained`. A handover would give some of that back, and add CPU time |
| Deleveraging's sizes, kept only from a market's first deleveraging | They take 2% of `peak-hour`. Building them then is a pause in the very commit that is already the longest |
| A shorter longest commit in `costly` | It is the first seal, in which fill-or-kill orders walk the book before the ledger wakes. The rules allow a seal 262,144 orders met, so 25 ms needs under 100 ns for each, or a lower limit |
| The same in `crash` | A seal takes up to 16,384 steps of liquidation at about 2 µs each. The profile is flat: finding a position is 11%, and nothing else over 6% |
