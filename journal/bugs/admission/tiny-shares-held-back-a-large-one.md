# A holder of great weight was held back with the tiny shares around it

**Found by** a reading of [the fix for tiny shares](tiny-debts-hid-an-excess.md), by a model that had not written it. No release has it.

**How it showed.** In virtual time, a holder of weight 500 sent 230 cancels a second, where its share was 286. When 3,000 holders of weight 1
began to flood, over half of its cancels were throttled for seconds.

**Cause.** While a class of tiny shares is ahead of the capacity, every debtor waited, and all were paid a quarter less. A large share
nearly always owes something, so it ran about one message for each payment.

**Fix.** Only a holder whose own share is tiny waits. The others are charged a quarter less while they are paid so. It is part of `TinySharesFit`.

| tried | its worst 2 s of its part, within its share | the same when it floods |
|---|---|---|
| Nothing | 44% | 69% |
| Only tiny shares wait | 100% | 88% |
| **And the others are charged less** | 100% | 99% |

Paying the others more would have been plainer. But a parked debt is not read by a payment, and which are parked must change no result.

**Cost.** One more test for each message that has a row in the ledger.

**Test:** `a_holder_of_great_weight_keeps_its_share_among_tiny_ones`.

**Left.** With a weight of 3,000, half of that venue, the crowd's floors take it to 135% of its capacity, and the holder has 74% of its part of that. So it was
before either fix. The ledger sees only the copies that workers pass, so most of those seem to keep to the floor.
