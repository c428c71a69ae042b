# What still breaks fairness: the rule, or the machines

## The audit's 34 wrong throttles

[The last check](last-check.md) found them on a starved machine. **The audit was right.** Each was its holder's first copy in that class after 1.0
to 2.8 s of silence, and so passes the first test at any capacity. The capacity fell as low as 1,000 a second, and copies waited for seconds.

| copies | whose | what the record shows |
|---|---|---|
| 24 | Heavy senders', whose generator had stood still | From 190 to 5,400 of their earlier copies were still unanswered |
| 10 | Quiet holders' | Their older copies were still unanswered, or later ones were admitted before this one's verdict |

The record does not say who refused a copy, or what wait it knew of. Reading found two faults in the rule that fit the ten, and three tests in virtual time failed for them:

- A copy that had waited was tested only at the end of its wait, so those that had overtaken it counted against it.
- A worker counted an old backlog against a fresh copy, if both came within 200 ms.

The ledger and the workers now also test a copy as of its own arrival. The starved audit was not repeated. **A copy that lay unread behind its holder's own flood can still be throttled.**

| option for that | why not |
|---|---|
| Admit every backlog | Full machines deliver all of a flood in bunches |
| Go by the time in the key | Clients choose it, a retry's is old, and each row would have to remember 11 s. Not built |
| Say `unavailable` in place of `throttled` | It only moves the refusal to a check that faults excuse |

## Eight runs on an idle machine

These are single runs of a release build with that change, on 32 cores with 0.1 to 1.3% stolen. `overrun`'s flood was cut to 7 s. To tell the split from the
speed, some runs had *no floor*: `capacity_floor` was 1,000, for that run only. **All eight exit 1.**

| workload | change | broken | thousands executed a second, from the flood's third | quiet cancels' p99 in its first second, ms |
|---|---|---|---|---|
| `overrun` | No floor | `unfair` 404, `wrongly_throttled` 347 | 361 to 543 | 219 |
| | The same, ignoring workers' lateness | `unfair` 2 | 510 to 551 | 232 |
| | No floor, and the finder's `TARGET_US` at 50 ms | `unfair` 7 | 527 to 634 | 212 |
| | A ceiling of 600,000 | `unfair` 31 | 509 to 591 | 93 |
| | A ceiling of 400,000 | `unfair` 4 | 397 to 400 | 84 |
| `tenfold` | No floor | `unfair` 298, `late` 1 | 163 to 200 | 342 |
| `costly` | None | `unfair` 178 | | |
| | No floor | `unfair` 148, `stalled` 3, `late` 1 | | |

- **`overrun`'s floor of 700,000 is a matter of speed.** Executors were 96 to 100% busy in most seconds. I had guessed that refusing makes workers late, and so
  lowers the capacity. They were late under 1% of the time in every second, so the first two rows differ only by chance, or by the machine's fresh memory.
- **Its onset is the rule's.** The first run admitted 956,000 in a second, cut to 247,000, and was still uneven after 2 s. Its one printed wrong throttle came too late.
  A ceiling near the machines' speed cuts the first second's p99 to 84 or 93 ms.
- **So is its end, or else the checker's.** In three runs the printed breaches were all in windows that reach past the flood's end, where a maker got up to 13% over its bound.
- **`costly` is the rule's too, and not only its floor.** In the window that ends in the sweep, the venue admitted 113 and 123% of its capacity, and one
  taker got 684,000 where another got 386,000. Executors were then up to 0.9 s behind. I suspect the credit for takes that waited, but did not test that.
- **`tenfold` admitted 45% of its capacity, by the checker's count.** The ledger also charges for pulls, of which about 100,000 ran a second, and the checker counts none.
  A pull that ends as `Superseded` had counted as an admitted mass quote. It now counts as throttled.
- The longer target carried a tenth more in one run. That is too little evidence to change it.

## The aims

| aim | state |
|---|---|
| `costly` and `overrun` exit 0 on three seeds | Missed, as above |
| So do `saturated`, the `cheat-` files and `crash-closers` | Each [passed once](every-workload.md), before this change. Three seeds were not run |
| `signal-burst` throttles nobody | It exited 0 three times, before this change |
| Nobody within its share is late or throttled at ten times the speed | Holds in the simulator. In a real run with no floor, one take was late |
| Quiet cancels' p99 is within twice that of `calm` | Missed: 212 to 342 ms in the first second, against 30. `overrun` settles at 54 to 79 |
| The known issues of fairness are gone | Missed. The three `known_issue_` tests still fail, and got no new attempt. They run in virtual time, so their cause is the rule |
| Bills are deleted, and a copy is one hedged request | Missed. `Bill` decides nothing, and only feeds `cost_percent`. Trials and pulls [stay](one-hedged-request.md#what-was-left) |
| `docs/admission.md` has half its words | Holds: 634, against 2,224 |

## What is left, in order

1. `costly`'s excess in a sweep. Make it a simulator's story first.
2. Say in the promises what a pull counts as, and have the checker follow that.
3. The windows at a flood's end.
4. Admit less than the ceiling until the machines' speed is known.
5. Time the longer target three times.
