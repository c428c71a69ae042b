# `enrol` passed over rows and amounts, and exited 0

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** Rows above a header that had been sorted in, or after a stray quote, were not enrolled. Amounts under
an empty title, or in a short row, were credited as 0.

**Cause.** Whatever was not a used cell of a row below the header was ignored unseen.

**Fix.** Every line of the text that holds 64 hex digits must hold the key of a customer that no earlier line did. A
value under an empty title is refused, unless it is left of the deposits. So is a row that ends before the deposit and
has an ignored value.
A second independent test found that an unquoted `25,000` before an ignored column was credited as 25. A deposit that
makes one amount with the ignored cell after it is refused too.

**Since then** a [control total](../../control-totals.md) has replaced the guesses about amounts. Its tests cover this.
