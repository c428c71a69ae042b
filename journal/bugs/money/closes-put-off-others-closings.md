# One owner's repeated `close` kept another customer's breached position open

- **Who found it:** An independent test of budgets, by a model that had not written them.
- **How it showed:** Beside 400 closes a second over 7,400 positions, a breached position stayed open for all of 20 s, with a bid at the mark.
- **Cause:** Each repeat was a first try again. First tries went by account number, and a block has time for about 500.
- **Fix:** Holders take turns, as they do for dead-man switches.
- **Test:** `one_owners_repeated_closes_do_not_put_off_anothers`.
- **Cost:** None that was measured.
