# Four simulator tests that new timing broke

The changes for slow links broke four tests that 0.5.0 passes. For a while they were listed as known issues, which was wrong: each had a cause.
I guessed that the heavy queue or the rule for slow links had made the venue worse, and neither had. They had moved the seeds onto faults that 0.5.0 has too.

| test | cause | what changed |
|---|---|---|
| `cancels_in_flight` | [A stand-in waited too long](bugs/ordering/stand-in-waited-after-each-commit.md) | The venue |
| `of_a_crowd` | In a flood's first 60 ms, the crowd's floors let 430 ms of work into the light lanes, which nothing paced. 0.5.0 happened to seal three times in that span. With two seals, one block held 290 ms of it | The venue: see [the rule for capacity](one-rule-for-capacity.md) |
| Failing disks, seed 17 | The witness was wrong | The witness |
| `hardly_any_retry` | The test counted its own refusals | The test |

## The outage that the witness did not see

Every worker failed and restarted for a second, and no gateway had one. The seal said an outage of 1,009 ms, which was true. But halfway through, a new
leader committed batches that had been proposed before it began. The witness took that for progress, and saw two silences of 500 ms. It now dates such
batches by their proposal. Batches that their own leader commits count as before. Three of 0.5.0's ten rare seeds said outages of 1,010 to 1,056 ms, and may have been the same.

## The keys that were left to expire

This test has the engine refuse half of all orders on purpose, on links that lag by 100 or 300 ms. At 300 an order takes 1.2 to 2.2 s, so many are answered as in doubt, and
their clients never hear of the refusal. The checker took those keys for ones that the venue had left to expire, and the test allowed 1.5% of keys for that, or 25.

| keys, in those of the first twelve seeds that had any. More of them now draw 300 ms | |
|---|---|
| 0.5.0 | 22, 17, 26, 1 |
| Now | 27, 21, 15, 22, 8, 13, 15, 12, 10, 5 |
| Now, without the keys that the test had refused | 0 in each |

The witness now tells the checker which keys those are, and **the test allows no wrong throttle at all**.

| what I tried first | result |
|---|---|
| The checker's clock is a block old, so it may think that a key had time to run | Only 1 of those 148 keys. Not kept |
| Gateways flee to far workers when all links slow down, and stay for 4 to 8 s. Doubling their patience at each such move | 150 keys, for 148. It passed seed 0, by chance. Not kept |
| Letting one slow trial bring them home | 155. Not kept |

That flight is real, and is in the known issues.
