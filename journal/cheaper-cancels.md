# Making a cancel cheaper

Every figure is from `cargo bench -p tidewater-engine`, at the lowest priority on a virtual machine with a load
average of 30 to 60 and at times more. One binary varied by a factor of 1.6 from one second to the next, so the
figures are for steering only. They leave out decoding and page faults.

[short-seals.md](short-seals.md) and [counting-instructions.md](counting-instructions.md) have what came after.

## The problem

In `signal-burst` an executor must run 1.6 million cancels a second, and a profile of the cluster showed about
500 ns each. More than half of that was the dozen cache lines that a cancel touched: its key, the order and its
index, the level and its index, four list neighbours, the stake, the position and the account's margin.

## What was done

| commit | change | ns a cancel, run side by side |
|---|---|---|
| 2ab4927 | A cancel leaves its row *spent*, and the account's next order unlinks it and releases its margin. A level's queue is runs of 32 cells with a bit for each. The body is hashed as it gathers. | 448 to 533, then 280 to 320 |
| 2f7d52f | Prefetching in four stages, 8 messages apart, instead of in windows of 64 | about 218, then 195 |
| 3f12c45 | The cancel of a resting order has its own path, which keeps its fate and fingerprint in registers | about 225, then 200 |

First against last, alternately on one core, nine bursts each, as median (range): a cancel went from 303 (283 to
494) to 233 (174 to 316), and a quote after the burst from 493 (435 to 683) to 691 (492 to 945).

So most of the work was moved and not removed. That is the trade: cancels come 300,000 in 200 ms and the quotes
that follow take three seconds. The sustained mix did not get faster (571 and 587 ns in one pair of runs), and
more of it is now in the seal (309 and 394 ns), behind which cancels wait.

Deferring is safe because a spent order can only overstate margin: a check that fails is made again after the
account's spent rows are reclaimed. An account holds at most 256, which bounds that.

## A cancel-all that removes nothing

Rosters are sorted by market when one is asked for, which took a maker's idle cancel-all in one market from 6.7
to 0.4 µs. Each stake also keeps its least key, so a cancel-all older than all orders reads no order. It still
reads each of the sender's stakes: 11 µs for 125 accounts with up to 30 markets each. That is not bounded.

## What failed, or was left

- Windows of 24, and stages 4 or 16 apart, could not be told from the noise.
- Leaving cancelled orders in their level's list too was not built: a taker would walk over them, one miss
  after another, in just the moment of a burst.
- I expected the state hash to matter. The two row hashes of a cancel were not among the profile's largest
  lines, and are unchanged. Copying a `Fate` that had been written in pieces was 15% of a commit.
- An empty block went from 7 to 17 µs, since each seal reclaims a few rows for accounts that have gone quiet.
- A fill still costs about 2.6 µs, over a quarter of it in the trees that liquidation keeps.
- Steps over 1 ms remain: the seal of a full block of the mix, and a cancel-all of 8,000 orders (3 ms).
