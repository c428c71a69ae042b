# Tiny shares passed the capacity while their debts grew

**Found by** seed 104 of admission's random venues.

**How it showed.** 2 s admitted up to 127% of a capacity of 179. Of 199 random venues of under 630 a second, 24 broke `unfair`, even with the contract's
allowance for floors.

**Cause.** The venue admits its capacity, plus what debts grow by or are forgiven. Where one message for each debtor is seconds of the capacity, that is no bound.

**Fix.** Under rules 5 (`TinySharesFit`), the ledger then also counts what has run. While that is 100 ms ahead of the capacity, such a class's debtors
run only for their floors, and are paid less.

| tried | of the first 114, still unfair | `other_classes_make_room`, which needs 950 |
|---|---|---|
| Nothing | 9 | passes |
| Debtors wait | 6 | 948 |
| And are paid half | 2 | 916 |
| And are paid a quarter less | 2 | 945 |
| **The same, and all are paid an eighth more while the venue is behind** | 2 | passes |
| The same, but up to three quarters less | 2 | 938 |

**Cost.** In such a class, a holder that owes anything and is over its floor can be throttled a little sooner.

**Tests:** `tiny_venues_whose_holders_are_near_their_floors_keep_to_their_capacity`.

**Left.** Six of the 199 are still unfair. Five admit 113 to 136%. In one of those the floors alone need the whole capacity. The ledger's floor is also more
generous than the contract's, and a holder that owes nothing never waits. In seed 530 one holder gets 117% of its part, as it did before: the level
swings, and only that holder sends enough to use its peaks. That seed and 573 are `known_issue_a_tiny_venue_*`.
