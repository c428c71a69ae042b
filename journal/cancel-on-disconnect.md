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

## A switch for each client

A key had one switch, so a living client kept a dead one's orders on the book. From rules 6 on, each client draws a number that names a
switch of its own. The SDKs must also trade before `finalize`, and no reply says which rules are in force.

| how to find out | verdict |
|---|---|
| Send the new renewal, and fall back if it fails | A gateway of 0.5.0 closes a binary connection on an unknown action, so every try would put all messages in doubt |
| The gateway announces its rules | A new reply may go only to a client that asks, and every new request closes the connection at 0.5.0. Giving an old request a second meaning would stay in the protocol for good |
| **Disarm the unused switch, and see whether that runs** | Chosen. Python's refusal is harmless. Rust asks over a connection of its own, every 5 s. It costs the first arming one commit, and in Rust a handshake and a login, and can be deleted with 0.5.0's support |

A client that has armed the plain switch renews both until its own is confirmed, and then disarms the plain one under a greater key. So it always
has a switch, and its old one never fires. That also disarms the plain switch of another client which has yet to move, until its next renewal.
It had no better cover before, since the first client kept overwriting it.

Two things that I got wrong at first, and saw by reading: a change of the timeout must not wait for the question, or the plain switch fires meanwhile.
And a gateway that has not yet heard of `finalize` refuses the new form, which must not count as a lasting refusal.

The price is that a restarted program no longer inherits its predecessor's switch, which fires once.

## Left

- A closed socket is no faster than silence. With a timeout of 1 s, an order went 1.02 to 1.06 s after `dead-man --renew` was killed,
  in three tries on a busy machine.
- A timeout under two round trips, or under the time of a failover, cancels a live client's orders.
- A switch ends all of its key's orders, so processes that must not sweep each other need keys of their own.
- A program that uses no SDK must keep the rule itself.
