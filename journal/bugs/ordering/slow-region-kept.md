# A gateway stayed with the workers of a region that slowed by degrees

**Who found it.** An independent test of the core, by a model that had not written it.

**How it showed.** The workers of three replicas in one region slowed to 900 ms over 9 s. Half of the gateways' shards
stayed with them, and every cancel of theirs was `late`, though four quick replicas were in reach.

**Cause.** A trial was always against the nearest spare, which was as slow. After two such trials the slow pace became
the usual one. The same rule kept a gateway in a region that stayed slow after a slowness of the whole venue. And only
cancels made trials, so a gateway that carried orders alone left no slow worker, and went back to none.

**Fix.** A round of trials covers every spare at once, and those include one replica of any quorum. Copies that take
over three blocks start a round, whatever the usual pace. Where cancels are rare, orders serve.

**Cost.** At first a round sent three times as many second copies, and rounds never ended while all were late. A test was
[loosened](../../loosened-checks.md) to allow that, and is now as it was. A spare that shows no gain in five samples gets no
more. After two rounds in which all were late, the next comes when the wait changes, in time or in blocks, or after 10 s.

**Tests.** `a_region_that_slows_by_degrees_is_left_for_another_and_gone_back_to` and
`a_region_that_stays_slow_when_the_venue_recovers_is_left`, in the gateway's `sick_replicas.rs`.
