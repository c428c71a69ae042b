# `enrol` passed over amounts such as `US$700.00`

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** Under a column `Amount` beside `deposit`, `US$700.00`, `kr 700` and `1’000.00` enrolled the customer with
nothing, and the command exited 0. A column `PaymentRef` was ignored too.

**Cause.** A cell in such a column was refused only if it could be read as an amount.

**Fix.** It is refused if it has the shape of any number, whatever stands around its digits. Dates and addresses pass.

**Cost.** A column such as `Deposit ID` with cells like `TX123` must be renamed.

**Since then** a [control total](../../control-totals.md) has replaced the guesses about amounts. Its tests cover this.
