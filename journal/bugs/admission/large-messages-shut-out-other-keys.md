# An agent's large messages shut out its holder's other keys

**Found by** an independent test of admission, by a model that had not written it.

**How it showed.** Beside a flood of cancel-manys, an owner at 23% of the share had half of its messages throttled, and an agent at 4%
had 38%.

**Cause.** In the ledger a starved key went ahead of a large debt only by what that exceeded its own cost, and the ledger forgot an agent
sooner than its debt. In a worker, the flooder's messages filled the one bucket for starved agents. Two agents that flooded with
plain messages could also fill a third one's overdraft.

**Fix.** A starved key that has not been refused since it last ran is *quiet*. Such an owner always runs, and such an agent goes ahead
of a whole large message (`QuietKeyGoesAhead`). The ledger, the workers and `restrict` have one rule for that, `overdraft`.

**Cost.** A holder with several keys may be ahead of its share by up to three large messages, where it was one. It pays them back.

**Tests:** `a_key_within_its_part_waits_for_no_flood_of_any_size_and_its_holder_gains_nothing` of the ledger, admission's
`an_agents_large_messages_shut_out_no_other_key`, and the engine's `an_owner_and_a_quiet_agent_go_ahead_of_a_flood_of_large_messages`.
