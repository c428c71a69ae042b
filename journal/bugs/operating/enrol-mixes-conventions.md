# `enrol` credited 25.000 as 25 in a file with decimal commas

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** In a file separated by commas, `"2.500,50"` was read as 2500.5 and the next row's `25.000` as 25,
with exit 0.

**Cause.** Each cell was judged alone, and in such a file a point was always a decimal point.

**Fix.** One convention is chosen for all of a file's deposits and weights. A cell that only one convention can read
decides. If cells disagree, or none decides and one could mean two amounts, the file is refused with the lines.

**Cost.** A file separated by commas whose only amounts with a point have exactly three decimals, and are under 1,000,
is now refused.

**Since then** a [control total](../../control-totals.md) has replaced the guesses about amounts. Its tests cover this.
