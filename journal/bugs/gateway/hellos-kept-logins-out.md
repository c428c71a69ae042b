# Thousands of TLS hellos kept logins out

**Found by** an independent test of the gateway, by a model that had not written it.

**How it showed.** 7,000 connections each sent a hello and no more, and came again when they were closed. Most logins failed.

**Cause.** The gateway kept 2,048 answered handshakes and closed the oldest, which came back for another turn. So the queue never
emptied. It was served in order of arrival, and beyond 2,048 it lay in the kernel, where no address has a turn of its own.

**Fix.** Every caller is accepted at once, and up to 16,384 are kept. The next turn goes to the address with the fewest waiting,
and there to the newest. Those who wait are closed after a second only while the gateway is busy. A handshake may send 16 KiB.

Logins of 40 that did not finish in 2 s, in one run each, on a loaded machine whose limit on files left room for 8,000:

| the crowd | before | with fair turns and more room | and the newest first |
|---|---|---|---|
| 7,000, from another address | 38 | 0 | 0 |
| 7,000, from the logins' address | 38 | 11 | 3 |
| 16,000, from another address | 37 | 0 | 6 |
| 16,000, from the logins' address | 34 | 26 | 26 |

**Left.** A crowd that is larger than the room cannot be told from others at its own address. One that dials faster than a thread
can accept fills the kernel's queue, which only a firewall can prevent.

**Cost.** The gateway grew by 40 MiB more under that crowd.

**Test.** `a_caller_goes_ahead_of_thousands_of_hellos_from_another_address`.
