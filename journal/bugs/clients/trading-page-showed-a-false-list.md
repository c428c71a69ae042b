# The trading page hid stops, and kept a false list after an outage or a restore

**Found by** an independent test of the pages in a browser, by a model that had not written them.

**How it showed.** It said "No open orders" while a stop waited. After a restore it listed orders that were gone, and
after an outage it said "is down" for good. A halted market looked open. A new venue at the same address seemed to
disconnect every 3 s. Each event took the focus from a Cancel button, a wrong price did not name its field, and it was
wider than a phone.

**Cause.** It read only resting orders, and only after an event of a feed that it never began anew. It kept heights from
one connection to the next, and rebuilt its list each time.

**Fix.** It reads stops too, and reads again whenever its feed begins. Until then the list is marked as out of date. A
feed that cannot resume begins at the present. Rows last as long as their orders.

**Cost.** One more request for each list.

**Test.** The last four tests in `tests/clients/browser.rs`.

That page has since given way to [the trading screen](../../trading-screen.md), whose tests in `sdk/screen/tests` have these cases.
