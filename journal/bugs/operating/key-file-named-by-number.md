# A key file named by a number sent `open-account`'s money to another customer

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** `onboard 2` read `secrets/2.key` and registered sender 3. `open-account 2` then paid sender 2.

**Cause.** Commands that take a sender tried a number first, and the others took the same word for a file.

**Fix.** All commands that take a sender share one function. It refuses a word that is a number and also the name of
another sender's key file, and says how to write each.

**Tests.** `names_and_weights_are_not_guessed`, in `tests/clients/customers.rs`.
