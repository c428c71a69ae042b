# A holder whose takes were nearly all cut was told that it was not limited

- **Found by:** `costly_messages_are_throttled_by_their_cost_and_their_sender_can_see_that`, which twice saw no throttle on a loaded machine.
- **How it showed:** In 7 s, 12,392 of 13,104 fill-or-kill orders were rejected as `Overloaded`, and none was refused. Ten readings of
  `usage` all said that takes were not limited.
- **Cause:** Workers learned of an overload from list prices and from the engine's refusals. A take pays for its steps only at the seal, and is
  cut where its share ends. Its list price is refused only if a burst is judged within a few milliseconds of that, which is chance.
  The test waited for that chance.
- **Fix:** An executor tells its workers when takes have been cut, and at what share. They show it, and decide nothing by it. The test counts
  a cut as a throttle, as the contract does.
- **Cost:** At most one small message a block to each worker. A worker of 0.4.0 would not know it, so it is sent only under rules 5.
- **Tests:** That one, and `a_take_is_cut_when_its_holders_share_is_spent_and_nobody_elses_is`.
