# While expired orders waited to be removed, replicas made different blocks

- **Who found it:** an independent test of the core, by a model that had not written it.
- **How it showed:** 50,000 asks expired together, and 600 post-only bids came at their price. A primary that had been
  paused for a second exited as outvoted. After a cold restart all seven exited. It was new in rules 5, and never released.
- **Cause:** [The fix for expired orders](expired-orders-blocked-live-ones.md) taught the full rules to pass them, and
  not the lean path, which queued the bid for the seal. Which path an entry takes depends on threads and caches. The twins'
  tests exist for this, but their budget for expiries was the real 4,096, so none of them ever had an overdue order.
- **Fix:** No entry goes the lean way while an expiry is overdue, as was already so for timers. Teaching the lean path's
  test of the book alone would have left a second difference: a reused key that names an expired order removes it.
- **Elsewhere:** Every budget of a block, and the limits on orders and stops, are now tiny in the twins' tests. Their traffic
  has orders and stops that expire together, reused keys, a link and replaced keys. The lean twin is restored now and then, and some seeds begin
  under rules 4. That found two more, both since what is overdue was worked out at a seal's start but at a restore's end:
  - A restore could drop a row of the state, so a snapshot that it wrote before its next block would be refused as damaged.
  - An engine that changed to rules 5 in place differed from one that was copied, if orders had expired and still waited.

  It is now worked out at the end of each block, and when the rules change. Each switch of rules 5 was also read against
  the lean path, which showed no other difference.

  The twin that removes every order at once was also tried against overdue expiries, in 600 seeds. A cancel-all counts the
  expired orders that it removes, and a stop that awaits an expired entry is listed until that is removed. Three more seeds
  differed, in when a stop fired or in which rejection a take got, and their causes were not sought. Every replica does the
  same in these, so that test lifts the budget for expiries.
- **Cost:** Cancels and plain orders take the full rules, on one thread, in the blocks after one that left expired orders.
  That takes over 4,096 expiries in a block. It was not timed.
- **Test:** `twins` in the engine's unit tests, and at the real size `expiry::the_lean_path_and_the_full_rules_agree_…`.
