# A retry of a key that had run was throttled

- **Found by:** an independent test of clients' records under faults, by a model that had not written the gateway.
- **How it showed:** In three ways, for a holder that was over its share: at the key's deadline, with a key from a faster clock that had run through another gateway, and at a new worker while no executor answered.
- **Cause:** Each time a throttle was passed on from a judge that could not know the key. A worker forgets a key at its deadline and at a restart, and a gateway's ration took any key above its newest for a new one.
- **Fix:** A client is told of a throttle only for a key that is known to be new.
  - A worker's throttle of a key in its last second is checked by a look-up, as one from before its start already was.
  - If that look-up has no room or no answer in time, the refusal is `Unavailable`.
  - A ration judges only a key that continues a run which a worker has throttled: on the same connection, and at most 50 ms further ahead of the last than the time between them. Any other goes to its worker.
- **Test:** The three `a_retry_…` tests and `a_ration_refuses_its_floods_keys_and_none_that_come_on_another_connection`, in the gateway's `throttles.rs`.
- **Cost:** Each connection of a flood reaches the worker until its first throttle is back. A cancel looks in one more table, which is empty unless a flood is under way, and is spared the look in the table of rations.

The last rule is not exact. A connection that is itself flooding can still be throttled for a key that ran elsewhere, if that key is the newest of its sender's at this gateway and fits the run. Only a question to
the worker about every copy would end that, and rations exist so that a flood does not cost the worker that much.
