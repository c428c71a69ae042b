# Flat tables

## The problem

The engine's tables lay in pages, which [a snapshot shared](engine-snapshots.md). So each of a message's dozens of accesses loaded a
page's pointer and tested whether the page was shared. A prototype with flat tables had gained up to 9%, but could not ship. It reserved
16 GB of addresses for each table, copied every table whole for a snapshot, and made the engine wait for the thread that copied.

## Options

Each figure is the executor's CPU time over that with pages, from one run of `scripts/time-executor.py --against` in the `quick` profile, on a
machine that was busy. `peak-hour` ran for 20 s, with a snapshot. Only the last row had both engines on one core, so the others may be a tenth out.

| option | `peak-hour` | a cancel of `big-burst` | `crash` | `sustained` |
|---|---|---|---|---|
| Pages that are taken back once the snapshot is written ([thawed-pages.patch](thawed-pages.patch), on 104c430f) | 1.01 | | | |
| The prototype | 0.83 | 0.95 | 0.89 | 0.94 |
| **`crates/base/flat`** | 0.94 | 0.78 | 0.96 | Not timed |

**My wrong guess** was the first row. A page left the slow path only at its next write, so tables that are only read stayed on it for ever
after a snapshot. I took that for most of the prototype's gain, and hoped to get it with no unsafe code. A profile showed the whole slow path at
under 0.5%. The gain is in the fast path, or in rows that lie closer together. The machine has no counters to say which.

## How a table grows

| option | why not |
|---|---|
| A `Vec` | Doubling copies 64 MB for a million orders. A node also touches all of its heap, so the unused half would take memory |
| Addresses reserved for the largest table | They would use up a limit on addresses, or on overcommit, that the heap needs |
| **A mapping that the kernel moves when it doubles** | Chosen. Only page tables move. The benchmark ran under `ulimit -v 6000000` |

Tables of up to 1 MiB stay on the heap. A thread of the node touches 2 MiB and a thirty-second beyond a larger table's end. So a row takes 3% more
memory, and each large table up to 5 MiB besides. That is by arithmetic and a unit test: **no replica's memory was measured**. A restart touches
heap for three times its snapshot's size, and the tables no longer use that, so it may now touch too much.

Keys stay in pages. A bucket lives for seconds, and its pages go round the heap, where a mapping would be fresh memory each time.

## How a snapshot reads it

| option | why not |
|---|---|
| The snapshot's thread copies the table, and claims each group of rows while it does | That thread has a low priority, so an engine that meets a claim may wait for long. The copy also doubles the tables' memory |
| The engine copies a slice at each commit | It needs no unsafe code, but an idle venue would never finish, so every caller would have to drive it |
| **The thread reads rows in place, and the first write to a row saves it** | Chosen. A write never waits, and only rows that change are copied |

The reader copies a group's bytes and then asks which of its rows have been saved, as a sequence lock does. So it may read bytes that are being
written, and then throws them away. Rust's memory model has no word for that, and the read is volatile, as in crossbeam's `AtomicCell`. A row that
owns memory is swapped for its clone before its first write, so that the reader's pointers stay good.

The engine can wait in one case: a table must move while the reader is copying 64 of its rows. To make that rare, a large table is given room to
grow by half as a snapshot begins.

The model test caught three planted mistakes: asking before copying, saving a row twice, and not keeping what a row owns. Valgrind reports writes
to the new half of a moved mapping as invalid, and does the same for a few lines of C that only call `mremap`.
