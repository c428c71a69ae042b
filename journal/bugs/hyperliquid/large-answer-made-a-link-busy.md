# One large answer got a link's other requests HTTP 429

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** A bot listed 4,800 open orders twice a second, and its other reads were refused at an idle venue.

**Cause.** All of a link's requests share one connection to the gateway. For the moment that a large answer lay in it,
that counted as a client which does not read.

**Fix.** That connection says that it keeps up, since no client's reading holds it back. The limits on its bytes still
apply.

**Cost.** None.

**Test.** `a_connection_that_keeps_up_is_not_congested_by_a_large_answer`, in `crates/roles/node`.
