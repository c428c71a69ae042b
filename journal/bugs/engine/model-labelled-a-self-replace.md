# The reference model gave a label to an order that replaced itself

- **Who found it:** a long run of the engine against its model. An independent test of the engine, by a model that had
  not written it, found the cause.
- **How it showed:** Seed 58522 differed from the engine in block 55, by one `Labelled` record.
- **Cause:** The model took the label of an agent's order with the same key, though nothing was replaced. The engine was
  right.
- **Fix:** The model takes the key to mean the sender's own message.
- **Cost:** None.
- **Test:** `an_order_that_replaces_itself_has_the_models_records`.
