# Hyperliquid's open orders lacked those that share a label

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** Of 1,200 orders that an owner had placed under six labels, 200 were listed.
- **Cause:** An order was taken for a modified one if a later page had its label. Only a link's labels are unique.
- **Fix:** That rule is gone. The history says [which orders were modified](modified-order-showed-twice.md).
- **Cost:** See there.
- **Test:** `no_open_order_is_left_out_for_its_label_or_its_key`, in `crates/roles/hyperliquid`, which fails without the
  fix.

**Since 0.4.0** there are no pages to join: [the list is of one instant](modified-order-was-gone-to-other-links.md).
