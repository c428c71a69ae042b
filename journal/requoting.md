# Quoting after a price jump

## The problem

On 0c6eb0f, 39 and 44% of the cancels in the second and third bursts of `signal-burst` found no order, so the benchmark
was lighter than it claimed. A jump leaves asks at the old price, mostly those of quiet senders who seldom cancel. A third
of the makers' new quotes crossed them and were rejected, and the makers went into the next burst with too few orders.

## Options

Only the last was built.

| option | judgement |
|---|---|
| Send each rejected quote again under a new key | The number of messages would follow the replies, so two venues would get different loads |
| Have every sender move its stale orders at the jump | Tens of thousands of extra messages in the burst itself, from senders that the file calls quiet |
| Keep quoting at the old price for good | Wrong once takes or liquidations have cleared what was left, as in `crash` |
| Step back on each rejection, and try the reference price again now and then | Changes prices only, and only in markets that have jumped |

## Result

One run of `signal-burst` on the venue of d6ebf45 with this generator: 95.0, 97.5 and 96.9% of the three bursts' cancels
removed an order. The report gives the share for every run, as `bursts[].removed_percent`.

The steps double, so quotes can end up to twice as far back as they need be. Takes on that side then find nothing, as
they did before, when those quotes were rejected.
