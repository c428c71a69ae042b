# The browser example could place an order twice, and showed old prices as live

- **Who found it:** an independent test of the pages in a browser, by a model that had not written them.
- **How it showed:** A double click made two orders. After a lost answer it showed no key, and another click made a new
  one. With its gateway frozen, the ticker gave no sign.
- **Cause:** Each submit made a key and sent it once. Nothing watched the socket, and the day's volume was read once.
- **Fix:** One order is in flight at a time, and is sent again under its key until the venue settles it. The page pings,
  says when it sees no new blocks, reconnects, and reads the volume again.
- **Cost:** None.
- **Test:** `a_page_places_an_order_once_and_shows_no_old_figures`, in a real browser.

That page has since given way to [the trading screen](../../trading-screen.md), whose tests in `sdk/screen/tests` have these cases.
