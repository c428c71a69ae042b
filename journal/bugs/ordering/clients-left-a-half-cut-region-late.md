# Clients of a region that was cut off one way often waited for over 250 ms

- **Found by:** the simulator, once other changes had moved its draws. Its one seed had passed by luck.
- **How it showed:** The longest wait was over 250 ms in 4 of 10 seeds with a deaf region, at up to 287. Once that was
  mended, it was so in 7 of 10 with a mute one.
- **Cause:** Both of a client's gateways ail until the quorum has made a block, and it compared them again only after up
  to 90 ms. A mute gateway stopped ailing as soon as no copy waited, so its clients came back.
- **Fix:** While both ail, a client compares them again after 15 ms. A gateway that has found itself cut off stays so
  until a copy is served or the cut ends. The longest waits are now 162 to 214 ms and 173 to 194 ms.
- **Cost:** More pings while both of a client's gateways ail.
- **Tests:** `clients_leave_a_region_that_cannot_hear` and `clients_leave_a_region_that_cannot_send`.
