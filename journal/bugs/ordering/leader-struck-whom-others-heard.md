# A leader struck out two replicas that only it could not hear, and four linked ones then elected nobody

- **Found by:** the simulator, in seed 176.
- **How it showed:** The leader did not hear 1 and 2, which heard everybody. It struck them and 5, while 6 was cut off.
  Replicas 1 to 4 had all their links, and made no block until the faults ended.
- **Cause:** A replica counted as lost if the leader alone was out of touch with it. And it gave up its incarnation as
  soon as it had voted for its strike, whether or not that could commit.
- **Fix:** A replica is lost only if none of the four is in touch with it. Any four that hear each other include one of
  those. A strike that loses one of its four is [finished with a
  witness](../../striking-out.md#half-way-in-and-half-way-out).
- **Cost:** A replica that one of the four still hears is not struck, so a restart among the four then waits as it does
  with five.
- **Tests:** seed 176, and the scripted `a_leader_strikes_nobody_that_its_followers_are_in_touch_with` and
  `one_of_the_four_is_lost_at_any_moment_of_a_strike_and_one_of_the_region_takes_its_place`.
