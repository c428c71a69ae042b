# The longest commits of `swept-market` and `costly`

## The problem

Every cancel waits behind a long commit, and the aim is 25 ms. When all makers cancel all in the busiest market, a commit took 21 to 25 ms, where 0.5.0's took 9 to 11. The longest of `costly` took 36 to 44.

Figures here are ms of CPU time in the executor's benchmark, in the `quick` profile. Builds took turns on one core of a Zen 4 with a load of over 100, which is slower than the machine of those figures. 0.5.0 was not run again.

## A sweep of one market

[Unnetted orders](unnetted-orders.md) lie in one basket for all markets, so such a sweep searches baskets. A search that found nothing netted one order, so that it could not be repeated for free. But makers send
their cancel-all several times, and each repeat so opened an order group and a position for each of 125 accounts.

A sweep already pays a step for each 256 orders that it must search. So a basket of 64 or more now nets nothing in vain, and the search has no branch for each cell. The two were timed together.

| two runs | before | after |
|---|---|---|
| `swept-market:4` | 31.4, 54.5 | 13.3, 23.9 |

That is 0.43 of the time, and by the earlier ratio about what 0.5.0 takes. A basket could instead remember the market that it lacks. Small baskets would then be read again at every repeat, which the tests of bounded work forbid.

## Fill-or-kill orders that walk the book

That is `costly`'s longest commit. In a profile it was 26% planning, 19% putting levels in order and 13% finding makers' positions, and each of those had a few loads that took most of its time.
So I loaded the positions, margins and baskets of a long walk's next 32 makers ahead ([the patch](makers-loaded-ahead.patch)).

| three runs | without | with |
|---|---|---|
| `costly:11` | 31.0, 43.4, 50.8 | 30.7, 44.2, 50.8 |

**It gained nothing, and I did not find out why.** The aim is still missed. A seal may meet 262,144 orders, so a lower limit would reach it, but that is a change of rules.

## A budget for sweeps

It was not built. A commit already clears the fewest dead orders that give each its record within the promised 2 s, so any budget that bound would break that promise.
