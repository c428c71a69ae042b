# Four breaches of the shares that are still open

**Found by** an independent test of admission, by a model that had not written it. No fix has been tried. Each has a test in
admission's `known_issues.rs` that is expected to fail.

| how it showed | likely cause | what a fix must mind |
|---|---|---|
| Beside senders of cancel-manys of 200, plain flooders got 1.4 shares | Workers pass a large message only every 3 s, so the engine's crowd is too small, and its floor too high | Counting all debtors would also count one that has stopped sending, and so lower the floor wrongly |
| A lone cancel was throttled, 2.3 s after its holder's burst, at a gateway that was frozen for both | All that is read after a freeze has one wait | The gateway cannot see when each came. Keys have times, but clients set those |
| After a stall of the executors, equal takers got 63 to 159% of their part | Debts run out in a stall, so each holder has the whole venue's credit | A lone holder must keep that credit |
| Workers that were 50 ms late took the capacity from 1,000,000 to 100,000 | What is done under a backlog is taken for the speed, though it is only the last figure | Workers that are truly full show the same lateness |
