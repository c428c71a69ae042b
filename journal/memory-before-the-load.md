# Having the memory ready before the load

## The problem

An independent profile of 0.6.0 found that every run of `sustained` on cold memory dived, and none on warm. A virtual machine's host takes free pages back, and a huge page then costs about 4.5 ms to touch.
[The reserve for a burst](page-faults.md) kept at most 256 MB ahead, on one thread.

On a Zen 5 host, these were a process's resident MB under `peak-hour` before the change.

| second of the load | 0 | 4 | 12 | 18, after its snapshot | 24 |
|---|---|---|---|---|---|
| A primary | 1,402 | 1,909 | 1,961 | 2,341 | 2,421 |
| A worker | 171 | 220 | 364 | 364 | 380 |
| A gateway | 438 | 454 | 454 | 454 | 454 |

Touching took 3.3 cores in the third second and 2.2 during the snapshots. The longest gaps between blocks fell in those seconds.

## Options

| option | verdict |
|---|---|
| Touch at a low priority, or on any core | Worse. In a short copy of `peak-hour`, cancels' p99 was 176 and 141 ms, against 122. Executors then take the faults themselves |
| Reserve by address, with `MADV_POPULATE_WRITE` | Not built. It holds the process's memory map, so a thread of low priority would hold up every commit that grows a table |
| Touch by an atomic write to addresses that the allocator owns | Not built. It crashes where a block is not in an arena, or is not committed |
| Keep the whole reserve free at all times | Not built. A loaded node would take it twice |
| **Allocate the reserve once, write to it, and free it** | Chosen. It needs no unsafe code and no lock that others need |

The reserve is 900 bytes for a primary or follower, and 300 for a worker, for each message a second of the ceiling. A ceiling above the default counts as the default, since no executor holds more for seconds.
A machine's nodes together take at most a quarter of what is free, by the machine, the control group and the limit on addresses.

The tables are not on the heap, and are still touched a little ahead by address. No page is now begun while a table's mapping changes, so a commit waits for one page at most, where it had waited 100 to 176 ms. I did not time that alone.

**My wrong guess** was that set-up would last long enough. `big-burst` begins 8 s after the nodes start, and its first run met the touching: its p99 was 201 ms, and later runs' 64 to 143.
`bench` now waits until `memory_untouched_bytes` is 0. So a venue is slower in its first seconds than before, on a machine that all seven replicas share.

## What it gains by itself

| | without | with |
|---|---|---|
| Cores that touch memory in `peak-hour`, in the worst second of its first 12, on the Zen 5 | 3.3 | 0.1 |
| `sustained` there, cold, until the disk was nearly full in second 17 | Not run. 0.6.0 had dived in all five cold runs | 1.5 million a second with nothing refused, and no gap over 72 ms |
| 24 s of `peak-hour` on a Zen 3 with 10% stolen: thousands executed a second, and cancels' p99 | 523; 3,985 | 684; 996 |
| `big-burst` there, with 3.5 and 7.8% stolen: p99 | 374 | 380 |

Each is one run. So cold memory is not why `big-burst` is slower on that kind of host.

**It costs** about 1.8 GB for each replica at a normal load, and 4 s of one core for each primary's start. A replica that restarts under load takes the reserve on top of what it has loaded.
