# A holder of few but very costly messages gets far more than its share, and no venue can prevent it

**Found by** a model that tested admission, and had not written it.

**How it shows.** At a capacity of 2,000 a second, a holder sends 20 messages a second that each cost 16,000. In 24 s it
is admitted 448,000, where its share is 16,000.

**Cause.** `wrongly_throttled` and `unfair` contradict each other here. Let two other holders flood takes, so that the
overload is steady and the floor is 500 / 3 a second. Take any copy that the holder sends over 1 s after its last one that
ran.

| the venue | the copy counts | so |
|---|---|---|
| Refuses it, rejects it as `Overloaded`, or lets it expire | 1, as do the 20 before it | It is within the floor, and `wrongly_throttled` breaks |
| Runs it | 16,000 | It is not within its share, and any 2 s that hold it admit over 4,400. `unfair` breaks |

There is no other fate, so one of the two breaks about once a second, whatever the venue knows. It does not help to
know the cost beforehand, since a refused copy counts at its list price.

Nor does a lower price. Any message that can cost more than 2.2 s of the capacity is such a case, and the operator may set
any capacity. A take could be cut short, but an owner's cancel that searches 256 agents costs 225, and must find its
order. At the default capacity it takes about 70 holders, each with a take a second that fills 4,096 orders.

**What the venue does.** It runs the copy, since the first promise protects quiet holders and a refusal cannot be undone.
The engine's turns keep such takes from delaying others. A contract that counted a refused copy at what its holder's
last ones cost could be met.

**Test.** `known_issue_a_holder_of_few_but_very_costly_messages_gets_one_share`, which is expected to fail.
