# `orderUpdates` missed the end of an order that filled or was cancelled while the channel was set up

**Found by** an independent test of the fixes to the clients, by a model that had not written them.

**How it showed.** A bot subscribed and at once posted a cancel. In 11 of 12 tries `canceled` never came. No release had
this.

**Cause.** The channel begins at the block where it was asked for, but describes orders by a list of the open ones that
is read later. Changes to an order that had left the list were dropped.

**Fix.** In the blocks between the two, such an order is looked up in the index, and its end is sent once. An order that
is still open is sent as the list has it.

**Cost.** One query for each such order. If that fails, the socket is closed with an error.

The test then failed once in a full run. A query at one height also shows the cancels of the block that is open, and the
look-up stopped at that height. It now covers the next block too.

**Test.** `test_order_updates_show_an_end_that_comes_while_they_are_set_up`, in `tests/hyperliquid/test_outcomes.py`.
