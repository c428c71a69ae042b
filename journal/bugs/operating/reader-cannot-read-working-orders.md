# The reader and named keys were refused `WorkingOrders`

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** They got `Forbidden`, where the operator got the page.

**Cause.** That query wanted its asker in the table of senders, and those keys are outside it.

**Fix.** The check is gone. The right to read the account had been checked already.

**Test.** `operators::the_reader_and_named_keys_get_the_operators_answer_about_working_orders` in the engine's tests.

**Cost.** None.
