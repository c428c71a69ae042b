# An owner's cancel said that a filled order had never run

- **Who found it:** an independent test of the engine, by a model that had not written it.
- **How it showed:** An agent's order filled 3 s before its grant expired. A second after that, the owner's cancel got
  `Cancelled` with no market, 4 times in 4.
- **Cause:** The cancel asks the fates of the owner's agents. An ended grant was kept only until its own key's deadline,
  which may be long past.
- **Fix:** A former agent is remembered for 12 s more, which is the longest that a key sent under the grant can live.
  After that the cancel is too late anyway.
- **Cost:** One new section of state, under rules 5. A former agent counts that much longer toward the 256 that are
  searched.
- **Test:** The engine's `fixes/orders/cancel_knows_former_agents.rs`.
