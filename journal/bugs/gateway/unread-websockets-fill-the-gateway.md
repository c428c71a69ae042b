# Forty unread WebSockets held 3.2 GB of a gateway

**Found by** an independent test of the feeds, by a model that had not written them.

**How it showed.** Forty visitors each subscribed 128 times to a book of 40,000 levels, and read nothing.

**Cause.** The limits on a JSON connection's unread replies counted replies, whatever their size.

**Fix.** They count bytes too, by the limits of the binary protocol: feeds pause at 256 KiB, the connection ends at 16 MiB,
and congested ones are sent away when all together hold 512 MiB.

The reply that a connection is writing has [a limit of its own](half-written-replies.md).

**Cost.** The length of each reply to a JSON client is worked out once more.

**Test.** `a_json_client_may_leave_no_more_bytes_unread_than_a_socket` in the node's tests.
