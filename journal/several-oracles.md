# Several oracles

## The problem

One key set every mark. [The guard](price-guard.md) absorbs a second of wrong prices, so 2 s of a wrong feeder emptied sound
accounts. The options below were compared by their counterexamples, each of which is a test. None was timed.

## When is there a new price?

Oracles do not send together, so each message finds the others' prices a little old.

| option | why not |
|---|---|
| Offer the median of all fresh prices at each message, dated now | With two of three silent, the third keeps their last price fresh for 30 s more. It also bears out a slip that the two made once |
| Rounds: offer it once a majority has spoken since the last offer | If the round's two are a sound oracle and a wrong one, the median is the third's old price, and its new one then waits for another round |
| **Offer it at each message, dated by the newest price that completes a majority** | Chosen. With one oracle that is its own time, so nothing changes there |

The guard's second must pass both by that date and by the venue's clock. By the date alone, an oracle that had been wrong for
0.1 s could bear out another that had been wrong for 1 s.

## An even number

With one of three silent and one wrong, the mean of the two would follow the wrong one half way. Taking whichever is nearer the mark
would let the wrong one hold the mark still while trading went on. So two middle prices that are not near each other give no median,
and the market goes stale.

## Who is an oracle

A gateway must know, since prices bypass admission, and it has no state. A range of reserved numbers would not fit the engine's
dense table of senders. So an added oracle is a key whose holder is the first oracle, which a login already tells. The engine keeps
the list, or the first oracle could mint itself a majority. For the same reason it cannot retire them.

An oracle counts from its first price. Counting at once would close every market 30 s after a second one was added, unless its
feeder had started by then.

## Left

- Every oracle must price every market. A market that under half of them cover is stale.
- A stolen private gateway can speak for all of them, since prices are not signed one by one.
- A lone oracle that is wrong for over a second sends just what a true jump would. With one of three silent and one wrong, either of the two
  may be the wrong one. No rule can tell, so the cure is more oracles.
