# One trader's read ended all seven primaries

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** A stop for the whole position sold 4.4 billion lots in two firings, and was then amended. One read of
that account's past orders ended six or seven primaries, and did so again after each restart.

**Cause.** Three things together. The index added an order's fills in 32 bits. Any panic aborted the process, which also
holds the primary. And a gateway sent an unanswered read to the next replica each time that one died.

**Fix.**

- The sums saturate, as the other sums of fills did. A third of the same form, in the page of full orders, went too.
- Release builds unwind, and a hook aborts the process unless the thread is serving a read. Such a read is answered
  `failed`, which no gateway passes on and no SDK retries. Tests and the simulator catch nothing, so they still see the bug.
- A panic while the index files a block leaves it torn. It then neither writes nor answers until a restart. Treating it as
  damaged would have cleared it, and it may hold the only rows of discarded blocks.
- For deaths that cannot be caught, such as lack of memory or a node of 0.4.0, a gateway counts the nodes that were lost
  with each read. The third fails it. Answering `unavailable` there would not do, since the SDKs retry that.

A limit of two was tried first. To tell a guilty read from nodes that die together it had to wait for a block before every
second try, which delayed reads in an ordinary failover, and an existing test objected. Now only the third try waits.

**Limit.** A client that asks again after `failed` starts a new count. That matters only for a death that is not a panic.

**Cost.** The code for unwinding. The changelog has the timing of this release.

**Tests.** `order_states::sums_of_a_stops_fills_stop_at_the_largest_size` and `panics::` in the executor's tests, and
`failed_reads::` in the gateway's. `panics::no_extreme_field_of_any_query_makes_it_fail` looked for more such inputs, and
found none.
