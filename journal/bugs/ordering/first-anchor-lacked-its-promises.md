# On slow disks, a term's first anchor could be stored without its four promises

**Found by** the simulator, in seed 17898 of `7d189d1`, one of 26,000. An independent test then showed it on real processes.

**How it showed.** "anchor 18: it begins a term without 4 promises". `tidewater verify` has the same check, so it would have
rejected that archive for good. The election itself was sound: four had promised when the leader counted.

**Cause.** A leader that spares slow disks writes an anchor only to seal, and that held back its first one too. An anchor
links to each replica's newest vertex. One of the four restarted meanwhile, so its newest vertex was no promise. No release
spares the disks, so no stored history has such an anchor.

**Fix.** A term's first anchor is written in the turn that wins it, always.

**Cost.** One more sync in a takeover on slow disks, if the open block is not yet due.

**Test.** `and_writes_them_down_at_once_even_while_it_spares_slow_disks`, a drawn takeover. It failed without the fix, as did the seed.
