# On a fast host, a fill just after a subscription came in its snapshot

- **Found by:** a review of the known issues, by a model that had not written the code.
- **How it showed:** By reading.
- **Cause:** The snapshot was cut by the host's clock, up to 250 ms past the gateway's, since that is late by its distance from the leader.
- **Fix:** If a fill lies between the two, the gateway times a confirmation, and trusts the host by no more than that.
- **Test:** `a_fast_host_puts_no_later_fill_in_the_snapshot_of_a_gateway_that_is_near_its_quorum`.
- **Cost:** Such a subscription waits for one confirmation. A fill within that time after it can still be in the snapshot.
