# Links that slowed down and delivered in lumps cost the leader its term, and blocks stopped for over 5 s

**Found by** a run on separate machines with 300 ms added to every link, and then by the simulator, in about one seed in
fifty. When the ambush was made to check it, the leader proved to be replaced in every seed. The failures were those
in which that took two elections.

| cause | fix |
|---|---|
| As links slow down, everybody hears nobody, and the first measure of the delay is only one way. Whoever heard the leader last then joined the others' stale suspicions | After hearing no quorum, a replica gives the leader two more round trips |
| A leader that heard no quorum resigned for good after half a second, less than one lump may take | It holds on for 2 s. The others may replace it at once, as before |
| The leader handed over to replicas that only had not yet reported their own delay | The wait for a handover begins again while their cost is rising |
| On `global`, the nearest links could slow down by 100 ms and still be quicker than the longest | Each link is compared with its own round trip |

On `global` the leader is still replaced now and then, and the ambush demands only blocks there.

**Cost.** If the leader freezes just as every link slows down, it is replaced two round trips later.

**Test.** `slow_links_that_deliver_in_lumps_depose_no_leader_and_never_stop_the_venue_for_five_seconds`.
