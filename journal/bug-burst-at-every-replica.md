# A holder that paused, and then burst at every replica, got over its share

**Who found it.** The model that wrote admission listed it as a limit. Another measured it against `unfair`.

**How it showed.** After a pause of 1 s, a burst sent to all seven replicas at once gave its holder 138% of its part in
the next 2 s. A burst every 0.9 s got 1.75 times what each of three others did, for as long as it went on.

**Cause.** Each replica admits what the holder has saved, before it hears of the others. Only half a second of the
debt was kept.

**Fix.** The rest is kept too, as an overdraft, and a bunch in it costs a quarter more. An overdrawn holder may lead its
floor by 110 ms, where others have 150. What a worker admitted while it limited nothing, or after a fault had kept the
copies waiting, makes no overdraft: a flooder would otherwise starve for seconds after each such fault.

**Cost.** One byte for each sender in a report of usage. In the 2 s that begin just after such a burst, its holder gets
about half its part, where it got 80%.

**Still open.** That is under the 90% that `unfair` promises. To keep both bounds, the burst must be at most 0.4 s of a
share. But each replica must admit 100 ms at the floor at once, since it cannot tell whose copies were sent first. Where
the floor is the share, that makes 0.7 s.

A spread holder may also lead its floor by the delay between replicas, at each of them. Between continents, and with the
floor near the share, repeated bursts still get 1.5 shares that way. Without that lead, cancels within their share
would be throttled.

**Tests.** In admission's `cheats.rs`. `a_burst_at_every_replica_after_a_pause_gets_one_share` and
`repeated_bursts_at_every_replica_gain_nothing` were seen to fail without the fix, and
`what_a_sick_worker_admitted_is_not_paid_back` without its exception. The two `known_issue_` tests show what is open.
