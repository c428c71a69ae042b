# After a route had grown, a burst left its worker at 4,000 cancels a second

- **Who found it:** An independent test of the links, by a model that had not written them. A test on separate machines met it too.
- **How it showed:** Routes grew by 40 ms, and half of a later burst never ran. On separate machines 15 ms took a burst's p99 from 56 ms to 2.8 s.
- **Cause:** The rate of heavy batches fell while round trips were longer than the kernel's shortest, to a part of what that rate had itself let out. The window at the port and the window of certificates also kept to the old route.
- **Fix:** That rate is gone. The window at the port learns its usual delay from the urgent connection, and tests a new one by a pause. The window of certificates follows the round trips unless the disks are slow.
- **Test:** `a_route_that_grows_before_or_in_a_burst_hardly_holds_it_up`.
- **Cost:** A narrow uplink with a long buffer now gets a longer queue in a flood. [The journal](../../whose-delay.md) has the figures, and the case that is left.
