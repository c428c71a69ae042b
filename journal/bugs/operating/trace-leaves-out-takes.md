# `trace` left out the take that filled an order, and said that a quote which traded never ran

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** A cancel 1.5 s after the fill showed no take. A quote's order was "made 1970-01-01" and "never ran".
An amendment or a cancel-many brought in no order, and the list ended at 32 in silence.

**Cause.** It searched one second of blocks, and looked for a message with the quote's derived key.

**Fix.** Takes come from the account's fills, from the order's block to the cancel's. A quote is found in the account's
orders. Whatever names an order is followed, with no limit on the takes. What was not found or not kept is
said. A second test found takes missing from before an amendment, so amendments are followed back to the first order.

**Tests.** `a_trace_finds_every_take_of_the_order_that_a_message_names`, in `tests/clients/customers.rs`.
