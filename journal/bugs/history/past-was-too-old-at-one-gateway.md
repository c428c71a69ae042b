# Withdrawals from a number were `too_old` at one gateway, though other replicas had them

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** With `discard_beyond_mb`, after one replica's index was made again. By reading, so was an order by
  its name.
- **Cause:** The gateway asked other nodes after `TooOld` only for market data and the `fills` query.
- **Fix:** It does so for every query of the past.
- **Cost:** A true `too_old` comes after the other nodes have been asked.
- **Test:** `the_past_is_too_old_only_if_it_is_at_every_node`, in `crates/core/gateway`, which fails without the fix.
