# The engine's data layout

Every figure here is from `cargo bench -p tidewater-engine` on a 32-core EPYC virtual machine whose load
average was 50 to 160 at the time. They are for steering only: one binary varied by a factor of two within
minutes, so versions were compared by running them at the same moment.

[cheaper-cancels.md](cheaper-cancels.md) has what came after: it replaced the windows and the levels' lists, and
changed the known costs.

## The problem

Seven replicas run 1.5 million messages a second each. I aimed at 200 ns a cancel and 300 ns a message of the
sustained mix, with no pause from a growing table, while clients choose the keys.

A small test of the machine set the terms: a dependent read in 64 MB took 190 ns, and a prefetched one 8 to
13 ns. A cancel touches about a dozen cache lines, so one miss that is not prefetched costs as much as all the
rest.

## Decisions

- **State and derived data are apart.** Only rows of state are hashed and stored. Levels, lists and cached
  margins are rebuilt by a restore. A cancel therefore hashes two rows: the order and its own key.
- **An index of our own**, by extendible hashing. A library map rehashes all at once and cannot be prefetched. Its
  seed is secret, which is safe for replication because it cannot be iterated.
- **Keys in buckets of 32 ms**, 32 bytes each plus the index. A bucket has its own hash sum, so it retires at no
  cost per key.
- **Windows of 64 messages** go through each step of their pointer chains together, before any runs.
- **Each sender's orders on an account and market are listed by key**, so a cancel-all reads only what it
  cancels, and a page of open orders needs no sort. A random one in 32 of a long list is also in a tree, for
  keys that arrive out of order.

## What was tried

Three runs of 300,000 each, side by side, in ns:

| version | a cancel | a quote |
|---|---|---|
| 9965748: levels in a B-tree, linear probing, rows hashed through their encoding | 496 to 698 | 868 to 1,156 |
| 73ba41f: levels found by hash, windows of 64 | 484 to 595 | 604 to 910 |
| 78be44c: a cache line per probe, rows hashed as words, appends prefetched | 281 to 418 | 433 to 587 |

The last version's other figures, in one run: 716 ns for the sustained mix, 867 with 600,000 accounts, 594 with
one hot market, 554 with a million orders in it; 2.4 µs a fill; 350 ns an order for a cancel-all or a
revocation; 10 µs for an empty block. I never saw the targets met, and never had a quiet machine to look on.

## What I guessed wrong

- That 300 small B-trees of levels would stay in cache. They took about 40% of the time of taking an order off
  the book.
- That the compiler would vectorise a comparison of eight hashes. It did not, so the index uses `wide`.
- That prefetching the key of a cancel's target was free. It is in an old, cold bucket, and is needed only
  when the order is not resting.
- That the worst pauses, of 8 to 17 ms, were the engine's. The first touch of memory cost 2 to 5 ms a megabyte
  on this machine, and a huge page is two. With the heap touched beforehand the longest batch was usually
  under 0.5 ms.

## Known costs

- A cancel-all passes over the sender's or account's lists even if it cancels nothing: 8 µs for a maker with
  125 accounts and 30 markets when narrowed to a market, and more when it is not. Admission counts it as one
  message.
- An emptied list and a closed position keep their rows until a restore.
- The seal of a full block (22,500 messages) takes about 7 ms, and cancels wait behind it.
