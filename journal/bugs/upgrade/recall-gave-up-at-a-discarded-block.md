# `operator recall` gave up at the first order whose block was discarded

- **Who found it:** An independent test of the guards, by a model that had not written them.
- **How it showed:** The command exited 2 and recalled nothing, however often it ran. A dead-man switch then removed a stop of 0.4.0.
- **Cause:** The look-up of such an order fails with `TooOld`, where the command expected an incomplete page.
- **The bug that it hid:** To take those orders for stops, as the manual said, would make plain orders outlive a switch in every venue that discards blocks, since `finalize` runs
  the recall everywhere. Neither the state nor a header says when rules 5 began, so no program can tell such a venue from one that ran 0.4.0.
- **Fix:** `finalize` recalls only what blocks show, and says how many orders it could not judge. When the operator runs `operator recall`, those are taken for stops.
- **Test:** `an_order_whose_block_is_gone_becomes_a_stop_when_the_operator_asks_and_not_before`.
- **Cost:** An operator of such a venue must run one more command, which `finalize` names.
