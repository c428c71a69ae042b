# A gateway that was stopped with no quorum exited without a `Goodbye`

**Found by** an independent test of admission, by a model that had not written it.

**Cause.** The gateway exited as soon as no copy was waiting. With no quorum the last ones all end at once, and the
`Goodbye`s were due only at the drain's next step. Nor did it wait for them to be written, or send one to a connection
with no login.

**Fix.** A drain ends with a `Goodbye` to everyone who is left. The process exits 0.1 s later, once all are written.

**Cost.** A gateway takes 0.1 s longer to stop.

**Test.** `a_gateway_that_stops_has_said_goodbye_to_every_client_when_it_exits`, of the node. It was seen to fail
without the fix.
