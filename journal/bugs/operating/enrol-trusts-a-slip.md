# `enrol` credited a slip's number, a year, or a thousandth of the deposit

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** Each of these exited 0:

| file | credited |
|---|---|
| A column `Deposit #`, `Deposit №` or `Deposit %` | that column |
| `"25,000"`, and in another row a mistyped `"1250,000"` | 25 and 1250 |
| `KEY,2,500 (wire of 7 Jan)` under `public_key,deposit,note` | 2 |
| `KEY,Jan 7, 2027,500` under `public_key,date,deposit,note` | 2027 |

**Cause.** Titles were compared without their signs. Any one cell could choose the file's convention. The check for a cut
amount read the next cell up to its last digit, and none looked for a comma to the left of the deposit. Refusals also named
too early a line after a carriage return or an empty line.

**Fix.**

- The deposit's title may have only punctuation and a currency's sign.
- A cell that is one slip from a whole number with thousands gives no other cell three decimals. Nor is it read with three
  or four itself, against the usual convention of the file's delimiter.
- The check for a cut amount stops at a remark.
- A whole deposit before another amount is refused if that is under a title such as `note`, or if a cell before it looks
  like the second half of one: a year after a day, or the row's odd cell that begins with a space.
- Lines are counted from the text.

A slip that leaves a plainly right row is still taken as it stands: `KEY,20270042` under `public_key,deposit,reference`,
`KEY,,5000` under `public_key,deposit,weight`, or `KEY,Fund,2025,500` under `public_key,name,deposit,reference`.

**Cost.** Some right files are refused until their deposits have two or six decimals, such as one whose every amount has
three.

**Since then** a [control total](../../control-totals.md) has replaced the guesses about amounts. Its tests cover this.
