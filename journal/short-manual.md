# What belongs in the manual

**Problem.** The README and `docs/` had grown to 36,398 words, where the aim was 26,000. Most fixes had added a
sentence, and several pages explained a mechanism that its module's comment also explains. The changelog had 7,246
words, most of them bugs.

| option | result |
|---|---|
| Trim each sentence | Won 340 words |
| Move the wire's layouts out of `docs/` | Not done. It would win 3,400 words and spare no reader any, since a client's author needs them all |
| **Write each page afresh for its reader, to a budget** | About 24,000 words. Chosen |

The first draft went too far. It had lost error meanings, such as the causes that `status` gives, and formats, such as a
cursor's. About 1,000 words went back in.

| kind of fact | its one place |
|---|---|
| Limits, defaults, formats, errors, procedures and the contract | The manual |
| How a mechanism works, its thresholds, and why it is safe | The module's comment, or its entry here |
| Corner cases that follow from a rule | The last section of the rule's entry here, or [the bug's](bugs/README.md) |
| Commands' options, and JSON's fields | `--help`, and the OpenAPI document |
| A breaking change and its step | The changelog. `docs/upgrading.md` has the procedure |
| What is broken | `docs/known-issues.md` |

**What is left.** Tests replay the manual's layouts, trading examples, backup and restore commands and payout loop.
Nothing holds its other numbers to the code, and no test checks its links.
