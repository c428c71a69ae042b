# `enrol` passed over an amount that began with its currency's code

**Found by** an independent test of the operator's fixes, by a model that had not written them.

**How it showed.** `KEY,0,USD 700` under `public_key,deposit,Amount` enrolled the customer with nothing, and exited 0. So
did a number under the title `DepositUSD`.

**Cause.** A cell counted as an amount only with a sign such as `$` before it, and a title only by its whole words.

**Fix.** A code of three or four capitals may come before the number, except in a reference. A title is searched for
"deposit", "amount" and "weight" anywhere.

**Cost.** A row with no deposit and a note such as `VIP 1` is refused, until it has a deposit of 0.

**Since then** a [control total](../../control-totals.md) has replaced the guesses about amounts. Its tests cover this.
