# A replaced key could log in again and withdraw

- **Who found it:** an independent test of the gateway, by a model that had not written it, in two ways. A test of the
  operator's tools found the same cause in `operator log`.
- **How it showed:** an executor that had been frozen for 15 s woke and answered an old question, so a key that was
  replaced 10 s earlier logged in and was paid 131 withdrawals. A gateway that was cut off during a replacement passed
  on the old key's withdrawals as its links came back. `operator log` gave the old operator key's deposits to the new key.
- **Cause:** only the gateway knew which key a message came by, and its knowledge could be stale. The engine saw only
  the sender, which a replacement keeps.
- **Fix:** each entry and query carries the generation of its key, and a link's entry also the agent that signed it.
  From rules 3 the engine rejects an entry whose key or agent has ended, and all that the old key left waiting for a
  seal. Executors refuse its queries. A gateway believes only the executor in use about a login, and only while it has
  blocks. `log` gives a rejected operation to the key that was replaced.
- **Cost:** one bit test for each entry. Entries of a replaced sender's new key take 6 bytes more, and those of a link's
  agent 26; both are decoded and archived by the slower general path. Messages in flight during a replacement are
  rejected. Nobody logs in at a gateway that has no blocks.
- **Tests:** `ended_keys.rs` of the engine, `a_replaced_key_reads_nothing_and_a_disconnection_is_told_again` of the
  executor, and `an_executor_that_wakes_with_an_old_answer_logs_nobody_in` of the gateway.
