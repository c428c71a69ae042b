# `enrol` credited 2 for a deposit typed as `2,500.50`

**Found by** two independent tests of the operator's tools, by models that had not written them.

**How it showed.** Under the manual's header, `KEY,2,500.50` credited 2 with the reference "500.50", and exited 0. So did
`KEY,1,250` before `weight`, and `KEY,2500,50`. `KEY,500,,` under `public_key,name,deposit,note` credited nothing. A
column `Weight (share)` was ignored, and a weight of `1.0` made the deposit `25.000` 25.

**Cause.** The checks for a slipped amount looked only at ignored columns, and only for thousands.

**Fix.** They look at every cell. A file is refused if:

- a deposit or weight and the cell after it make one number with thousands, or a deposit and that cell one with cents;
- a row has no deposit, and an amount elsewhere on that side of its key, or ends before the deposit's column;
- an ignored column's title names a key, an amount, a weight or a missing reference, and its cell is one;
- the deposits alone do not show what one of them means.

Two forms are taken as they stand, since no rule can tell them from the plainest right files: `500,10` under
`deposit,weight`, and `1,500` under `weight,deposit`.

**Cost.** In a file separated by commas, a whole deposit before a short number is refused even where both were meant. It
passes once the deposit has two decimals.

**Since then** a [control total](../../control-totals.md) has replaced the guesses about amounts. Its tests cover this.
