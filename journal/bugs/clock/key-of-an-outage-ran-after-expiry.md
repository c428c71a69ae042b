# A key that was made during an outage was called expired, and ran after `set-clock`

**Found by** an independent check of clients' records, by a model that had not written the code.

**How it showed.** A venue 36 s ahead was down for 26 s. A withdrawal from then got `Expired` and `NeverRan`. After the
clock had been set back, a copy of it ran.

**Cause.** Any gap of over 12 s counted as a leap of the clocks, whose times were left usable. But gateways go on telling
the time through an outage.

**Fix.** A set-back spends each gap that begins after the time that it goes to, if the gap is under 5 minutes or a
tenth of the clock's error. A first version spent up to a week of any gap. An independent test then showed that a venue
which had leapt from one wrong clock to another jumped 3 days ahead again, for good. It also showed that a small set-back
forgot the gaps before it, so those are now kept for the next.

**Cost.** The clock skips more, and so runs slow for longer.

**What remains.** If the clock goes back to a time inside an outage, the rest of that outage stays usable. That takes an
outage longer than the clock's error, and a `set-clock` soon after it. Such a chain is the same as that of a venue that was
right before the outage and restarted on clocks that were ahead. There, spending the rest would undo the command. A longer outage
than those above looks like a leap in the same way, and stays usable too. In both cases a key runs only if a copy of it is
sent again just as the clock reaches its time.

**Since.** [The clock never goes back](../../clock-never-goes-back.md), which closes both. The tests are
`no_key_of_an_outage_is_revived_by_clocks_that_were_wrong_by_less_or_more_than_it` of the engine, and
`a_key_that_expired_in_an_outage_never_runs_after_set_clock` of the simulator.
