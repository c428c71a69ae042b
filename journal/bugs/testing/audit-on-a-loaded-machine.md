# On a loaded machine the long audit breaks service promises

**Found by** the audit, and listed without a cause. It was examined on `7d189d1`, with seed 7, on 32 cores.

| run | before the first fault | in all |
|---|---|---|
| Usual priority, beside builds and simulations, at a load of 70 to 130 | Gaps of up to 0.86 s in the first 34 s, and 12 new leaders in the first 20 | No safety promise broken. 163 `stalled`, of up to 2.2 s, 1,989 `late`, 273 `unfair`, 24 `wrongly_throttled`, 5,806 `silent`, and both cold starts over 1 s |
| High priority, at a load of 130 to 200, for 60 s | 563 blocks, at most 81 ms apart, under one leader | Not run to its end |

**Cause.** The venue's processes did not get to run. Links on loopback timed out in their handshakes after 3 s, and a probe that only
slept woke up to 0.19 s late, while its syncs took up to 0.4 s. The audit does not tell its checker of such delay, which the contract would
count toward the round trip. The venue slowed and did not stop, as the fault model demands.

**No fix.** Nothing here points at the venue. The whole audit was not repeated on an idle machine, so `unfair`, `silent` and
`wrongly_throttled` were not ruled out in the same way as the gaps.
