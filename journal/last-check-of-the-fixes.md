# The last check of 0.5.0

Two small fixes came after most of this: the words of one reply in Hyperliquid's API, and [a late decline](bugs/gateway/copy-that-ran-was-marked.md).
The machine was overloaded for all but the workloads and the audit's peak, so nothing else here judges a time.

| check | build | result |
|---|---|---|
| Clients' records against the promises, by a model that had not written the venue: 19 runs with 316 faults, and 3 storms of the engine | 9c34a0c4 | No safety promise broke, and 25 of 25 plants were caught. Three runs had a wrong `duplicate` mark, and three such runs pass on 92a9f6be |
| `audit/heavy.sh all`, from 0.4.0's binary: 49 million copies | 92a9f6be | All four scenes pass, and no plant was missed. Three shared the machine, and had late messages and stalls. The peak had 25 copies that were answered too slowly |
| 30,000 new simulator seeds, from 5,000,000 | 9afe9716 | **Ten failed**, and are [known issues](../docs/known-issues.md#in-faults). Six of the seven throttles were in storms of faults during an overload. Of 300 such seeds this build fails six, and d8cbd627 four |
| 272 scripts that once showed bugs | 9afe9716 | 264 pass. **Three show theirs:** [a slide](slip-or-slide.md), [a hole at an old fork](bugs/history/hole-at-a-fork-hides-history.md), and [a start before old pieces have moved](bugs/history/start-waited-for-the-shelves.md). Five could not run: two need a gateway marked private, two have outdated set-ups, and one needs a quiet machine |
| The search for money and the reference model, at 100,000 seeds each | 55bead83, then 12eb3361 | One find in the search and two in the model were the tests' own mistakes. [One seed still differs](bugs/admission/closing-order-is-rejected-unread.md), and up to 75 after it did not run |
| 0.4.0's command line and Python SDK, with no faults | 9c34a0c4 | They work. Two of its 19 live tests fail as the changelog foretells: a far price waits 1 s, and there is a new record |
| Four new or changed tests of real processes, 20 times each at a load of 80 to 260 | b17089f8 | All pass. At a load of 790, one failed twice, since the command line gives a connection 5 s |

The model's two finds led to [a change in the model](bugs/testing/model-forgot-a-debt.md) that nobody else has read.
