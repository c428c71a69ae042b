# With over 1,000 quotes, a list of open orders lacked whole ladders, or had them twice

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** A maker requoted full ladders in 40 markets. About a third of the answers of `openOrders`, and half of
  those of `tidewater orders`, had too few or too many.
- **Cause:** Pages go by name, and a quote's name is a hash of its message. So a requote between two pages moved a ladder to
  either side of the cursor.
- **Fix:** A page goes on to the first order that is no quote. A sender's quotes sort together, so they are all on one page.
- **Cost:** A page can have as many orders as its account has quotes, and takes that much longer.
- **Test:** The engine's `ladders_that_are_requoted_between_pages_are_each_listed_once`.
