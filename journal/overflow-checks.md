# Overflow checks in release builds

## The problem

Tests ran with overflow checks, and releases without. A sum that wrapped would have been the same on all seven replicas,
so no hash would have shown it: a balance or a count would just have been wrong, for good.

## Options

| option | for | against |
|---|---|---|
| Leave them off | Free | Wrong answers that nothing detects |
| `checked_` calls where it matters | Only those places pay | Somebody must know where it matters, and that is what failed before |
| **On in the project's own crates** | Releases behave as the tests and the fuzzers saw | An overflow that a client can reach stops every replica, until a fix is released |

A stop can be mended, and a wrong balance cannot. Libraries stay as their authors ship them. **Frozen rules stay
unchecked**, since an old block in which a sum wrapped must still replay to the hash that clients saw.

## The cost

The executor's benchmark, on four cores of an idle AMD EPYC, the two builds in turn, in ns for each entry on its thread:

| | off | on |
|---|---|---|
| `sustained` | 482, 488, 513, 506: **497** | 530, 489, 506, 522: **514** |
| The bursts of `signal-burst` | 338, 316, 339, 313: **327** | 316, 369, 294, 261: **305** |

That is about 3% on `sustained`, and the ranges overlap. State hashes were equal. The engine waits for memory far more
than for arithmetic.
