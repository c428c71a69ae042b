# The baseline

Commit **e56958b** is the first that runs the whole path with `tidewater bench`. Later versions are measured against it.

On an otherwise idle 32-core virtual machine, three runs, in ms. No safety promise broke in any.

| workload | exit | quiet cancel p50 | quiet cancel p99 | the same in the burst | makers in the burst | quiet order p99 |
|---|---|---|---|---|---|---|
| `calm` | 1, 0, 0 | 28.0, 25.8, 26.2 | 56.6, 49.0, 53.9 | | | 121.9, 86.8, 91.8 |
| `signal-burst` | 1, 1, 1 | 31.8, 27.0, 26.6 | 429.8, 155.3, 150.5 | 715.8, 203.3, 203.3 | 749.1, 212.1, 202.5 | 462.8, 192.5, 183.8 |

The failures were `late`, and in the first `signal-burst` also `wrongly_throttled` and `stalled`. A replica used
2.0 to 2.2 cores, and about 690 MB in `calm` and 870 MB in `signal-burst`.

## Against commit 290df38

Run alternately on another such machine, `signal-burst`:

| | baseline | 290df38 |
|---|---|---|
| Quiet cancel p99 in the burst | 377, 430, 604 | 45, 54, 81 |
| Makers' | 377, 394, 695 | 66, 101, 179 |
| Stale fills with a head start of 10 ms | 277, 98, 169 | 0, 10, 0 |
| Cores a replica | 2.3, 2.4, 2.4 | 1.3, 1.4, 1.8 |
| Memory a replica, MB | 878, 913, 913 | 1,172, 1,176, 1,178 |

The path between them is in [wake-ups.md](wake-ups.md), [page-faults.md](page-faults.md),
[cheaper-cancels.md](cheaper-cancels.md) and [second-stage.md](second-stage.md). In the best run the second and third
bursts were far better than the first, so something is still being touched for the first time. That and the length of
a seal are where I would look next.

## The peer, tuned

An earlier set-up of Nemo-Nemo had a p99 of 88 to 97 ms in the burst, and I reported 0.44 of that. With its memory touched ahead as ours is, and its metrics off, its runs fall into
two groups: 41 to 52 ms if no round times out, and 75 to 90 if one does. A timeout of 20 ms gave 76, and one of 10 gave 114. So against its good runs our quiet
senders are at 0.57 and the makers at 0.65, and not at half. Half would be 26 ms, where the wire takes 20.
