# The browser example said "Not placed" of an order that rested

**Found by** an independent test of the fixes to the clients, by a model that had not written them.

**How it showed.** Behind a proxy that failed over, the gateway was killed after the order had run, and the page showed
the next gateway's refusal.

**Cause.** A browser repeats a request whose connection ends, so the page's first answer was to a second copy.

**Fix.** Only `invalid`, which holds for every copy, is final. After any other refusal the same key is sent again.

**Cost.** A throttled order is tried again until its key expires.

**Test.** `a_page_places_an_order_once_and_shows_no_old_figures`, in `tests/clients/browser.rs`.

That page has since given way to [the trading screen](../../trading-screen.md), whose tests in `sdk/screen/tests` have these cases.
