# The screen never told of fills during a break in the connection

- **Who found it:** An independent trial of the screen in Chromium, by a model that had not written it.
- **How it showed:** After its gateway was paused and an order filled, Messages still ended at "Placed", and the page said Live.
- **Cause:** Every feed of the page starts afresh after a break. That is right for a state, and wrong for events.
- **Fix:** The events keep their cursor across connections and clients. If the venue cannot resume from it, a message says so.
- **Test:** "a fill during a break in the connection is told once".
- **Cost:** None.
