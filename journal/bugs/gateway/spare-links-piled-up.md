# All gateways picked the same spare in each other region

- **Who found it:** an independent test of operating a venue, by a model that had not written it.
- **How it showed:** of 28 gateways, the executors had from 8 to 28. A lost region's all moved to one replica.
- **Cause:** ties went round from the home, so every home met another region's first replica first.
- **Fix:** the gateway's number turns the order within each other region.
- **Test:** `a_homes_gateways_spread_over_each_other_region`.
