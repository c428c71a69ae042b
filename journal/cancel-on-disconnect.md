# Cancel on disconnect

## The problem

A killed maker's quotes stood until its dead-man switch fired, and only if it had written a loop to renew one. Such a loop also has a
hole. The switch fires once, so an order that is sent after a stall, before the next renewal has run, has no switch behind it.

## Options

They were compared by what they guarantee.

| option | verdict |
|---|---|
| The gateway sends a cancel-all when a connection closes | A dead or frozen gateway sends nothing. SDKs also close connections as they move between gateways, and every drain would pull every quote |
| The gateway renews the switch while the connection is open | It survives both. But it needs a grace as long as a failover, so it is no faster, and a frozen program keeps its socket open |
| The engine cancels the orders of a gateway that has gone silent | Connections would become replicated state, and a client that had moved on would lose its orders |
| **The client renews the switch** | Chosen. It tests the whole path from the program to a commit, and the venue needs nothing new |

The SDKs renew four times in a timeout. They close the hole by one rule: an order that may rest is sent only under a key from before the
last confirmed time. The switch then either is still set, or has fired and bars that key. The simulator holds the venue to that half,
under faults.

## Left

- A closed socket is no faster than silence. With a timeout of 1 s, an order went 1.02 to 1.06 s after `dead-man --renew` was killed,
  in three tries on a busy machine.
- A timeout under two round trips, or under the time of a failover, cancels a live client's orders.
- A key has one switch, so each process needs a key of its own.
- A program that uses no SDK must keep the rule itself.
