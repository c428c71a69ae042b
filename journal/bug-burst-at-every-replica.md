# A holder that pauses, and then bursts at every replica, gets over its share for 2 s

**Who found it.** The model that wrote admission listed it as a limit. Another measured it against `unfair`.

**How it shows.** After a pause of 1 s, a burst sent to all seven replicas at once gives its holder 138% of its part in
the next 2 s. After 0.5 s it is up to 114%. Over the pause and those 2 s together it gets less than its part.

**Cause.** Each replica admits what the holder has saved, before it hears of the others. Only half a second of the
debt is kept.

**Still open.** Keeping 0.9 s of debt left 126%. Keeping all of it would leave the holder under 90% in the 2 s that
begin just after the burst, so the burst itself must be small: at most 0.4 s of a share. But each replica must admit
100 ms at the floor at once, and where the floor is the share that makes 0.7 s. A fix would have a burst wait for word
from the other replicas, which puts a network delay in a quiet holder's cancels.

**Test.** `known_issue_a_burst_at_every_replica_after_a_pause_gets_one_share`, in admission's `cheats.rs`.
