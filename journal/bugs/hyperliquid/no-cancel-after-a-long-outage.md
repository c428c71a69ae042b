# After an outage of over 5 minutes, Hyperliquid's clients could not cancel

**Found by** an independent test of Hyperliquid's API, by a model that had not written it.

**How it showed.** Until `set-clock`, each cancel was told that its nonce was ahead of the venue's clock.

**Cause.** A nonce is the wall clock, and is its key's time. The venue's clock was behind by the whole outage.

**Fix.** Such a cancel runs under a stand-in key, which is its own moved back to the venue's time. Copies look for each
other's stand-ins, also for 12 s after the leap. Its own key could not be let through: the engine voids it, and the
history would not find it. Nor could the shift come from the gateway's wall clock, which may be what is wrong.

**Cost.** Seven look-ups for each cancel in that time. A cancel runs again if it is resent over 12 s later while the
clock still waits, when it can find no newer order, but a `scheduleCancel` then sets the switch again. So does one that
is resent just after the leap to a gateway that did not see the wait, or is of release 0.4.0.

**Since.** [That fix was wrong, and has been replaced](stand-ins-lost-order-and-fate.md), with its test.
