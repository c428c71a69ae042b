# Two hosts that booted in 1970 prevented a cold start

- **Found by:** an independent test of ordering and recovery, by a model that had not written it.
- **How it showed:** Those two linked to nobody, and `status` showed five replicas in reach.
- **Cause:** Certificates begin in 2000, and were checked against the wall clock.
- **Fix:** They are checked at the wall clock's time or their first day, whichever is later. So those already issued
  stay good.
- **Cost:** None.
- **Tests:** `a_host_that_boots_in_1970_takes_the_venues_certificates`.
