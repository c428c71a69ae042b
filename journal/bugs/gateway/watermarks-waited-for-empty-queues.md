# Every seal waited for a busy gateway's queues to be empty

- **Who found it:** An independent profile of the peak, by a model that had not written the gateway, saw takes wait 56 to 74 ms for their seal. It did not trace whose watermark came last.
- **How it showed:** Blocks lasted about 60 ms at the peak, where a calm venue's last 20, although a busy gateway's input waited only 1 to 3 ms.
- **Cause:** A gateway gave its watermark once its queues of writes, of quiet input and of busy input had each been empty, or after 20, 20 and 50 ms. A busy gateway's queues move quickly and are seldom empty.
  Waiting out the second limit also made it seem 10 ms behind, which adds 22 ms to every watermark of the next half second.
- **Fix:** Each queue says when its oldest entry came, and a watermark waits only for what came before it. The limits are unchanged.
- **Gain:** In 24 s of `peak-hour` on a Zen 3 with about 3% stolen, a take waited 70 ms with the old rule and 56 with this one. [The table](../../where-one-machines-time-goes.md) has the rest.
- **Cost:** A cancel's path is unchanged. A gateway looks at its busy connections once in a turn.
- **What is left:** A gateway that really is 10 ms behind still gives its clients 25 ms, and [that hold cannot go](../../even-blocks.md#many-gateways).
- **Tests:** `queues_that_are_never_empty_hold_a_watermark_only_for_as_long_as_they_take_to_pass` and `no_queue_holds_a_watermark_beyond_its_limit`. They use the new interface, so they could not run on the old code.
