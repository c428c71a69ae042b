# On a policed uplink, copies kept their own loss going

- **Who found it:** An independent test of the links, by a model that had not written them.
- **How it showed:** After 200 ms of loss on an uplink of 50 Mbit/s, it went on losing 15% of its packets, and the leader changed about 20 times.
- **Cause:** A policer has no queue to show, and copies returned as soon as the loss fell under the limits that had stopped them.
- **Fix:** A node whose port or half of whose links seem full sends no copies for five seconds, and then forgets those losses. In one real run, which also had the slower pace, the loss ended after about 10 s, and the leader changed once. In [an earlier attempt](../../pausing-copies.patch), all nodes left their copies out for one second, and 17% were still lost after 30 s.
- **Test:** `copies_that_cause_their_own_loss_stop`.
- **Cost:** Where every link loses over 2.5% by chance, copies come back for about a second in every six.
