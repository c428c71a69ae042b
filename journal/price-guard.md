# How far the mark may move in a second

There is one oracle, so the only second opinion on a price is the next price. The first guard took a price at once if it was near the
mark, and otherwise waited 1 s and for a second far price. [Ten near prices in 5 ms](bugs/money/small-steps-pass-the-price-guard.md) moved the mark by 11%.

Tests of other rhythms showed two more ways through. Two far prices at once were borne out by the clock alone, if the sound feeder was a little late. And two wrong
prices at the end of a real move were "the last two", so the mark went all the way to them.

| option | why not |
|---|---|
| Measure near from the mark of a second ago | The mark could swing from one edge to the other, which is the whole maintenance rate. It mends neither of the other ways |
| Keep a run's nearest price, and move there after 1 s | A steady slide becomes one jump a second, up to 2 s late. Jumps are what make deficits |
| Measure near from all prices of the last second | One feeder that is wrong would keep the mark from a sound one, until the market was stale |
| Remember the last second's prices and marks | Chosen |

A price acts at once if it is near all those marks. Otherwise the mark moves as far as all those prices agree. That needs no timer, so the check at each seal is gone. A
price between two recent marks acts at once too: without that, the true price was just too far from a slip that had reached the edge, and had to wait.

Prices that are replaced within the same 100 ms are kept as one range, so a market holds about 11 whatever the oracle's rate. The wait is then from 1 to 1.1 s.

**Whose second.** At first it was the venue's alone. A slip of 300 ms whose second price was [held up on the way](bugs/money/delay-stretches-a-slip.md)
then seemed to have lasted 1 s. Now the prices' keys must show that second too. The keys alone would not do: a backlog, or a leap of the oracle's clock, would move the
mark at once. Counting only a block's last price would miss a correction in the next block. The price is that keys which lag keep a range longer, so a market may hold about 120.

**Cost.** A real slide of more than near a second, which is 0.5% at a leverage of 50, is followed 1 s late. It used to be followed at once if its steps were small. The book is then
ahead of the mark, so liquidation finds fewer bids within its limit. With steps of 0.4% every 550 ms, 5 of 4,000 seeds of the search's drift left a deficit that the old rule
avoided. No rule can tell such a slide from a slip before the second is over. A feeder that sends once a second may need a third price, if the second comes 1 ms early.

**Tests.** `money::prices`, and the search's slips, of which 193 of 200 fail if near is measured from the last mark.
