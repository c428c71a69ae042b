# A flood of costly takes made shares swing by a quarter, and left the venue off its capacity

**Who found it.** A run of `workloads/costly.toml`, by a model that had not written admission.

**How it showed.** `unfair` broke for seconds after the flood began. In virtual time, with takes that cost 4,000, it went
on for as long as the flood: the venue admitted from 75% to 124% of its capacity, and a holder from 62% to 130% of its part.
The workload also had 49 quotes throttled within their share. Those came from the trim, if the same loads in virtual time
are a guide: at a capacity of 450,000, it throttled a maker at under half of its share.

**Cause.** Three things.

- A holder's deficit was charged only when the bill came. Until then it had credit and was admitted, and then it was in
  debt and refused. The trim on the level took each such surge for an error of its own, and moved everyone's share.
- The guess at a holder's cost was its bills over all that it had been admitted. A flood's first takes wait their turn, and
  most never run, so they passed for cheap ones. The guess was under half of the truth 3 s later.
- Those first takes left a debt of seconds, which was still being paid when even shares were due. Their bills also drove
  the trim to its least, which halves the budget of every class that is limited.

**Fix.** A holder that is over its share prepays what its last messages cost, and a bill charges only the rest. What no
bill claims is refunded. Bills that go on for 300 ms with nothing admitted show a queue, so the guess then goes by those
that ran. In an overload's first 2 s, bills add no debt beyond 150 ms of share. The trim
counts only what is charged.

I first forgave such debt at any time. By my arithmetic a holder that floods in pulses would then have had at least half as much again.

**Cost.** A holder whose costly flood begins an overload keeps more of what it got in that first second.

**Still open.** A flood is admitted in full until its first bill, and the engine runs those takes for a second. If it
begins in an overload that is already 2 s old, that breaks `unfair`. And a share of a dozen takes a second, sent to every
replica, can be off by three in 2 s.

**Tests,** in admission's `venue`: `the_start_of_a_flood_of_costly_takes_leaves_the_venue_at_its_capacity`, which was
expected to fail until now, and those of `costly_flood.rs`, of which two are the known issues above. The rest fail without the fix.
