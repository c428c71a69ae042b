# Clients that kept a gateway a little behind kept every newcomer out

**Who found it.** A reading of the gateway, by a model. Tests with real TLS on loopback then showed it.

**How it showed.** While connections waited between 50 and 500 ms, the gateway started no handshake and closed no
connection, for as long as that lasted. And a gateway whose load came through the JSON API never closed one at all.

**Cause.** The door was open or shut. Only the binary sockets' queues counted as load. Also, when callers that stall
had filled the door from many addresses, the highest address lost its place, however new it was.

**Fix.** A gateway that is behind starts one handshake in each of its clients' waits, for the address with the fewest
callers. The waits for the API's threads and in the bridge count as load too, and cost only the API's connections.
Of owners with equally many places, the first to come gives way.

**Cost.** Up to 20 handshakes a second at each port of a gateway that is behind, and a timer every 50 ms in the API.

**Tests.** `a_gateway_that_is_kept_a_little_behind_still_lets_callers_in` and
`json_clients_whose_requests_wait_too_long_are_sent_away_and_no_others`, in the node's `gateway/tests.rs`, and
`of_owners_with_equally_many_the_first_to_come_gives_way`, in `occupancy.rs`.
