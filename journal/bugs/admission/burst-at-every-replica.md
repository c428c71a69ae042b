# A holder that pauses, and then bursts at every replica, gets over its share

**Who found it.** The model that wrote admission listed it as a limit. Another measured it against `unfair`.

**How it shows.** After a pause of 1 s, a burst sent to all seven replicas at once gives its holder 138% of its part in
the next 2 s. A burst every 0.9 s gets 1.75 times what each of three others does, for as long as it goes on.

**Cause.** Each replica admits what the holder has saved, before it hears of the others. Only half a second of the
debt is kept.

**A fix that was undone.** Keeping 2.5 s more of the debt, with less room for bunching meanwhile, held such a holder to
its share. But it [left holders without cancels](debt-outlived-its-level.md) for up to 27 s. And with less room, a
stall of 50 ms on a holder's own link throttled cancels that were sent within its share. Both are worse than this bug.

**Still open.** Keeping all of the debt leaves the holder about half its part in the 2 s that begin just after the
burst, where it now gets 84%. To keep both of `unfair`'s bounds, the burst must be at most 0.4 s of a share. But each
replica must admit 100 ms at the floor at once, and where the floor is the share that makes 0.7 s. A fix would have a
burst wait for word from the other replicas, which puts a network delay in a quiet holder's cancels.

**Tests.** The four `known_issue_` tests about bursts, in admission's `cheats.rs`.
