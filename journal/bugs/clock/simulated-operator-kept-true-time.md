# The simulator's operator kept the true time after the venue's clock went back

**Found by** a sweep of the simulator's seeds.

**How it showed.** A storm that left four clocks far behind ended with "no progress: waited for the end of the reopening".
Seed 15588 of commit 4d97630 is such a storm.

**Cause.** The story, and not the venue. Its operator has the venue follow the wall clocks, which then sets it back. The
simulated clients' time could only rise, so every later key was refused as in the future. The manual tells clients to use
the venue's time, as the SDKs do.

**Fix.** They take the time of the newest epoch, and let the first second after a set-back pass, in which no key runs. The
story demands all that it did.

**Cost.** None.

**Test.** `a_venue_whose_clock_is_set_back_by_an_hour_trades_on_and_closes_its_books`.
