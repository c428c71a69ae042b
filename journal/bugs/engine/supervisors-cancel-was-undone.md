# An order filled after a supervisor had cancelled it

- **Who found it:** an independent test of the engine, by a model that had not written it.
- **How it showed:** A supervisor's cancel-many overtook an agent's order and succeeded. The owner revoked the
  supervisor, and the order then arrived and filled, 5 times in 5.
- **Cause:** The cancel was kept under the supervisor's id, and an order looked only at its account's present
  supervisors. The reverse held too: a stranger's cancel began to act once it was appointed.
- **Fix:** Each such cancel keeps the moment of its commit, and changes of role are kept for as long as a cancel can be,
  so it is judged by the roles of that moment. A row for each supervised account was rejected, since 200 names from a
  desk of 60,000 accounts would make 12 million.
- **Cost:** Two new sections of state, under rules 5. While such cancels are kept, each order makes one look-up in a
  hash set.
- **Test:** The engine's `fixes/orders/cancel_keeps_its_authority.rs`.
