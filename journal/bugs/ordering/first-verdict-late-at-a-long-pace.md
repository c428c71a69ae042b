# At a long pace, a copy's first verdict came after the promised 2 s

- **Who found it:** a model that tested the gateway, and had not written it, saw it in the code.
- **How it showed:** at a pace of 50 ms, `InDoubt` came after more than 2 s.
- **Cause:** giving up takes two checks, and their interval grew with the pace and the round trip.
- **Fix:** the interval is at most a sixth of the shortest outage.
- **Cost:** slow copies are checked on more often at a long pace, and between continents.
- **Test:** `the_first_verdict_comes_within_two_seconds_at_the_longest_pace` of the gateway.
