# `trace` showed no order or take for a cancel by label, a cancel-all or an empty mass quote

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** It showed the cancel alone, with no note.

**Cause.** It followed only the keys that a message names.

**Fix.** It reads the removals that come before the message's outcome in its block. That alone would miss the order that
a complaint is about, which was filled first. So it adds the orders in the message's scope that traded since its key was
made. Past 500 orders, or for a large sweep, it says that some are left out.

**Test.** `a_trace_finds_every_take_of_the_order_that_a_message_names` in the clients' tests.

**Cost.** `trace` reads more blocks for such a message.
