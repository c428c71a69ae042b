# Crediting a file of customers

**Problem.** `enrol` guessed what a spreadsheet meant. Seven rounds of tests each found a file that it credited wrongly with exit 0,
and each fix added a rule: one convention for the file, units of evidence for it, then five checks for a stray comma
([the entries](bugs/operating/README.md) begin with `enrol-`). Two files were still wrong: `25.125` beside `12,50` gave 25125, and
`KEY,2,500 2027-01-07` gave 2. Right files were refused too, such as `KEY,500,221 Baker Street`. Apart from that, `deposit` with no
reference credited again at each run.

**Wrong guess.** That a file holds enough to tell a slip from a meaning. `KEY,500,10` under `deposit,weight` is both a right row and a cut
amount. Only a fact from outside the file can tell them apart.

| option | result |
|---|---|
| More rules | Each earlier one left a neighbouring case open, and refused more right files |
| Take only `1234.50` | No guess about marks, but it refuses most of what spreadsheets save, and a cut or shifted cell still passes |
| Show the amounts, and ask | Nobody reads 10,000 rows, and scripts answer yes |
| **A control total, as banks demand** | Any one slip that changes an amount changes the sum. Chosen |

**The rule.** Each amount is read alone. If the two decimal marks give it different values, the operator names the mark. The sum must equal
`--total`, which is always written with a decimal point, so that a wrong `--decimal-mark` cannot spoil both sides alike. The refusal
for a missing total does not print the sum, since a total that was copied from it would check nothing. A file needs none only if it plainly credits
nothing: a blank deposit beside other cells, or no column of deposits beside an unknown one, needs `--total 0`.

A total cannot show a row of 0 that was passed over, or a weight or reference under another title, so those checks stay. Nor can it show two
errors that cancel, such as amounts in each other's rows.

**References.** `deposit`, `open-account --deposit` and `fund-insurance` now demand one, as `pay-fees` did. `open-account` used to make its own from
the owner and the amount. That never credited twice, but the bank's reference stayed unused, so the same wire could be credited again by `deposit`.
The plain actions on the wire stay, since released programs send them under keys of their own.

**Tests.** `src/commands/trade/operator/sheet/tests.rs`. `no_slip_in_one_amount_credits_anybody_a_wrong_sum` tries every edit of one character in
three spellings, with each separator and mark.
Of 69 ways to save or type one file, 56 gave the same result, and 13 were refused with their cause. None was misread. An exponent is refused on purpose, since a
spreadsheet that shows one has usually rounded the amount.
