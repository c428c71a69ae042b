# `trace` charged a gateway's stall to the customer

**Found by** a trial of the operator's commands on a deployed venue, by a model that had not written them.

**How it showed.** A gateway was paused for 0.5 s with a maker's cancel in its socket, and a take filled the order. `trace`
said that the cancel arrived 490 ms after the take, and named no stall. The latency histogram counted it as 6 to 10 ms.

**Cause.** A stamp is the time of the read. The batch already recorded how long the message may have lain unread, since the
ledger of shares needs that, but nothing could read it back.

**Fix.** The query `FullCertificate` gives that wait, and `trace` shows it as `held up`. It also covers a paused worker and a
stalled link to it, which make the stamp late in the same way. The histogram now begins at an estimate of the time at which
the message reached the socket.

**Not chosen.** A log of stalls at each gateway would be lost with that gateway, and would miss the worker's. An earlier stamp
would let a message of unknown age overtake others.

**Limits.** A stall of under 30 ms is not recorded. Nor is the time behind the same connection's earlier messages: the ledger
reads the same field, and would excuse a flood by it. Until an upgrade from 0.5.0 is final, `trace` says that it does not know.

**Test.** `a_trace_and_the_latency_count_the_time_in_a_stalled_gateways_socket`.
