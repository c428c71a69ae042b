# A carriage return in a reference let one wire be credited twice

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** A shell loop paid deposits from a file with Windows line ends. `payment` then knew no such reference,
and the same deposit by hand was paid again.

**Cause.** The command line passed the text on as it was.

**Fix.** Commands that pay refuse a reference with a control character, or a space at either end. Trimming would have
paid again what 0.4.0 had paid under the untrimmed text. `reverse` and `payment` take any text, so those payments stay
in reach.

Under rules 5 the engine keeps a payment by how its reference looks: without unseen characters, with single spaces, and
with accents composed. That covers every API, and refuses no program. The exact text is looked up first, for payments of
rules 4. Those kept only a hash, so one that was made with an unseen character was found only by that same text. An
independent test paid such deposits twice across `finalize`. So the usual line ends, spaces and byte-order mark are now tried
around it too (`payments_of_rules_4_still_count_and_vouch_only_for_what_is_known_of_them`).

**Why the engine cannot tell by itself** (`known_issue_a_payment_of_rules_4…`). Of such a payment the state has the account, the amount,
the height and the hash. Take a new deposit `wire42` with the same account and amount as an old one. It must be refused if the
old text was `wire42` with unseen characters in it, and paid if it was `wire41`. Only the hash differs, so any rule must find the
text behind it, among all that look the same.

| option | why not |
|---|---|
| Try every such text | There are over 4,200 unseen characters. One of them in a text of 20 is 88,000 hashes, and two are over 4 billion |
| Try one character, of the commonest | It would pass that test and leave the bug. A web page's marks of direction come in pairs |
| Refuse a deposit like any of rules 4 | A customer who wires the same sum each month could never be credited again, unless the operator can overrule it |
| Read the text from the block at that height | A replica does not have old blocks, so replicas would differ |

**Two fixes are left to try,** and neither was built. Each needs a new message. Under 0.4.0 the two texts were two payments too.

- The texts are in the archive, if it was kept. An operator's tool could give them to the engine after `finalize`, which leaves a gap until it has run.
- The engine could refuse a deposit with the account and amount of one of rules 4 until the operator confirms it. That needs no text, but a
  program that credits such deposits would have to learn to confirm them.

**Test.** `no_payment_takes_a_reference_with_an_unseen_character` in the command line, and
`fixes::authority::reference_is_as_it_looks` in the engine's tests.

**Cost.** A switch of rules 5. A script that passed such references must clean them.
