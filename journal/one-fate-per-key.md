# How the SDKs give a key one fate

A refusal speaks for one copy. A client that times out, sends again and is throttled must not tell its
user "refused", because the first copy may yet run.

## Choices

**One copy in flight.** Sending a second copy after a timeout, on the same connection, is what makes a
retry storm, and the gateway already promises a verdict for every copy and moves between workers by
itself. So a key is sent again only after a verdict or a lost connection, and a frozen gateway is found
by pings. The whole state is then one bit, "some copy may have entered a batch". With it set, only an
outcome or a final look-up ends the key. The price is that a frozen gateway costs up to `silence`, 2 s.
I did not build hedging to a second gateway.

**A throttle pauses the class for `retry_after_ms`, and no more.** I thought of pacing at the
`rate_per_s` in the refusal. That rate is from the peak of a burst that may be over 200 ms later, and it
would hold cancels back when the venue has room. Not built.

**The local clock, unless it is 500 ms out.** Always using the venue's would be simpler. But a
cancel-all covers smaller keys, and two runs of the command line each estimate the venue's clock with an
error of their own, so a later cancel-all could get a smaller key than the order that it is meant for.

**The connection retries nothing.** It matches replies to requests and wakes everyone when it ends. The
logic of a key, a query and a subscription is then one straight async function each.

## What I got wrong

- `Subscription::next` was documented as safe to cancel, and slept its back-off inside the call. The
  example market maker polls it in a `select!` beside a 100 ms timer. On a loaded machine the timer was
  always ready, every call began a new and longer sleep, and the stream never resumed after a gateway
  was killed: the maker went on quoting, having counted 3 of 6 fills. The test had passed on a calmer
  machine. The time to resume now lives in the subscription, in both SDKs, each with a test.
- The reader queued an unsubscribe for a lagging subscriber without waking the writer. The test passed,
  but took 15 s, which was the time to the next ping.

## Corner cases

- A replace or an amendment is sent once the order that it names has its fate, so a chain of them moves one step for
  each round trip. One that waits longer than `retry_for` is refused. A cancel also cancels any earlier order of the
  chain that may still rest. If that keeps failing for `patience`, its fate is `Unknown`.
- After a throttle, the sender holds back only that class, so a cancel never waits behind orders. Nor does a mass quote,
  which pulls the old quotes in any case.
- Keys rise, unless a restore takes the venue's clock back by over 5 s. They follow that clock if the local one is over 500 ms
  out. `now` (Python: `now_ms`) always follows it, so make deadlines from that.
- In a feed, Rust leaves out the `Ran` record of an unknown action, and Python only its `action`.
- In Python a malformed reply fails only its own call: with `QueryFailed` and the code `unreadable`, or with `FateUnknown`.
