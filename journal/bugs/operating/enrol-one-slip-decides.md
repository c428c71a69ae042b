# One mistyped amount still made `enrol` credit a thousandth of the others

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** `"25,000"` was credited as 25 beside one `"1,250000"` or `"1.250,000"`, with exit 0. `KEY,2,500 #7`
credited 2, and `Jan 7, 2027,500,KEY` 2027. Right files were refused for a note `INV 1042`, or the title `Deposit / $`.

**Cause.** The check listed the slips that it knew, and trusted any other cell. The checks for a stray comma wanted a letter
in the remark, and the key before the deposit.

**Fix.** An amount such as `25,000` gets three decimals only on three units of evidence. The delimiter's usual convention
gives one, and no cell that one slip makes of a whole number with thousands gives more. Against the usual convention, it is
read as thousands only if two cells show that, or one with thousands of its own. The checks for a stray comma take any remark,
and a key on either side.

**Cost.** Some right files are refused until their amounts have two or six decimals: `25.125` beside nothing but `100.25` or
`0.125`, which slips make of `100.250` and `20.125`. So is a whole deposit before a cell that could be its rest, as in
`KEY,500,221 Baker Street`, or before a note of digits alone, as in `KEY,Al,500,1042`.

**Left open then.** One cell is enough to read thousands by the usual convention, as ordinary files need: `25.125` beside `12,50`
between semicolons is 25125. If that comma was meant as a point, nothing in the file says so. A later test found
the same beside `1.250.125`, and that `KEY,2,500 2027-01-07` credits 2, since its note looks like a phone number. No fix of these
was tried.

**Since then** a [control total](../../control-totals.md) has replaced the guesses about amounts. Its tests cover this.
