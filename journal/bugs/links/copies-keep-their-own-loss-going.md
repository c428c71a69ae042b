# On a policed uplink, copies keep their own loss going

- **Who found it:** An independent test of the links, by a model that had not written them.
- **How it showed:** After 200 ms of loss on an uplink of 50 Mbit/s, it went on losing 15% of its packets, and the leader changed about 20 times.
- **Cause:** A policer has no queue to show, and copies return as soon as the loss falls under the limits that stopped them.
- **Fix:** None yet. In [one attempt](../../pausing-copies.patch), all nodes left their copies out for the same second of the wall clock, and stayed without them if the loss ended. It passed its model. On real processes 17% were still lost after 30 s, and I did not find out why.
- **Test:** `known_issue_copies_that_cause_their_own_loss_stop`, which is expected to fail.
- **Cost:** None.
