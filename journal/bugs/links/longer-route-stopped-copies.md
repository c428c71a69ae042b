# A longer route stopped the copies that hide lost packets

- **Who found it:** An independent test of the links, by a model that had not written them.
- **How it showed:** With 1% lost and 15 ms added, datagrams fell to 1% of TCP's bytes and stayed there.
- **Cause:** A delay over the kernel's shortest of five minutes was taken for a queue.
- **Fix:** A link goes by its own shortest of the last three seconds.
- **Test:** `a_longer_route_gets_its_copies_back_and_a_queue_that_comes_and_goes_does_not`.
- **Cost:** A queue that never varies by 8 ms now gets copies too, until its loss stops them.
