# Cancel-alls that found nothing stopped the venue for 3 s

**Found by** an independent test of the engine, by a model that had not written it. The other loops were
found by reading.

**How it showed.** 90,000 cancel-alls, narrowed to a market, each scanned an account's 99,000 empty order lists at a cost of 1.

**Cause.** A narrowed sweep read every order list of its account or sender. In the same way a repeated sweep counted and
listed all its dead again, a failing order read every pending sweep of the venue, a mass quote passed all its dead
quotes, and a fill-or-kill order passed the orders of waiting timers and left them there.

**Fix.** An account or sender with over 1,024 order lists gets trees when a part of them is asked for. A sweep keeps the
orders that came after it. Sweeps are found through the account's own lists if those are fewer, and an account that has no
dead orders is not searched again in that block. Under rules 3 mass quotes and takes clear what they pass.

**Cost.** Two tree insertions for each new order list of such an account or sender, and six look-ups for each order
that comes to rest while any large sweep is being cleared.

**Tests.** The engine's `bounded_work.rs` counts the rows that each of these reads, in a small venue and a larger one.
