# Why `bench` took a minute over its verdict

**The problem.** After a run of 12 s, `bench` took 22 to 80 s to give its verdict.

**A wrong guess: the checker.** On a saved `big-burst` of 4.6 million copies it took 3.8 s, and its profile was flat. The time
was before it, in two places.

- **Certificates.** `bench` asks for the stamps of each cancel that raced a take, up to 20,000 pairs. Each question unpacked its
  block's input three or four times, decoded every entry, and then unpacked and decoded the block's records.
- **The drain.** When a venue collapses, keys are in doubt until their deadlines, which takes 10 to 20 s. That is the venue's time, and
  cutting it would drop evidence. It is unchanged.

## What changed

| change | what it spares |
|---|---|
| A replica keeps the last 8 inputs that it searched | Unpacking them again for each key |
| It decodes only batches whose bytes hold the key, and reads records only if the header counts duplicates | Decoding whole blocks. `trace` gains too |
| `bench` asks once for each key, in order of block, and gives each replica a run of neighbours | A take that filled many orders was asked for each time |
| It reads the blocks again in seven parts, while it asks for certificates | One stream through one gateway, and then the questions |
| The checker replays the money beside the judging of keys | Waiting for that one thread |

They were timed only together, so what each gains by itself is not known.

## Figures

Seconds from the end of the measured time, once each. The machine was shared, so the runs differ in how far the venue fell behind,
and no two rows are a fair pair. The new rows are of a quick build.

| workload | build | other load | drain | audit, blocks, certificates | checker | verdict |
|---|---|---|---|---|---|---|
| `big-burst`, collapsed, with `--history` | 0.5.0 | 14 cores | 20.1 | 4.7 | 3.8 | 28.6 |
| `big-burst`, overloaded | New | 13 cores | 0.5 | 2.1 | 3.6 | 6.2 |
| `big-burst`, collapsed | New | All cores | 9.6 | 2.6 | 7.3 | 19.5 |
| 7 s of `signal-burst`, 318 stale fills | 0.5.0 | Many cores | 0.3 | 9.0 | 1.3 | 10.6 |
| The same, collapsed, 3,124 stale fills | New | Most cores | 10.5 | 5.3 | 1.2 | 17.0 |
| The same, no stale fills | New | 6 cores | 0.2 | 0.8 | 1.1 | 2.1 |

Each `big-burst` had too many races to be asked about them, so none shows the gain in that search. `peak-hour` was not run. Its
checker still has two replays of one thread each, over every block, which are the next thing to split.
