# A read on another connection missed a confirmed write

- **Found by:** the project's own tests of real processes, which had been given waits for it.
- **How it showed:** A command read an old balance just after the one before it had changed that.
- **Cause:** A query waited only for its own connection's outcomes, and those of closed ones at the same gateway.
- **Fix:** A query waits for its holder's outcomes on any connection of the gateway. It also goes only to a node that has run
  an anchor from after its connection opened. Dating every query that way would cover connections that are already open
  elsewhere, but add a commit to each read. They stay a known issue.
- **Dating every query was tried, and taken out.** With 20 ms between regions, on a busy machine, the median of Hyperliquid's
  `clearinghouseState` went from 8 to 16 ms to 97, and that of `userFills` from 10 to 15 ms to 196. A modify by cloid reads first, so its
  cancel would wait as long. No gateway can tell sooner that another has not just given an outcome. A client that must see another's write
  opens a new connection, or waits for the `Header` of that outcome's block.
- **Cost:** An entry in a map for each outcome. The first query of a connection waits up to a commit and a block.
- **Test:** `a_query_reflects_the_outcomes_of_its_holders_other_connections` and the one after it.
- **A gap in the fix:** An independent test found that a new connection's page could still call a cancelled order open. A page
  now waits for such an anchor to be sealed (`a_new_connections_page_waits_for_the_seal_of_all_from_before_it`).
- **Left out:** The JSON API's own fetch of the markets does not wait. Each price of an unlisted symbol held its connection up.
- **Later:** Under rules 6 [a quorum confirms each read of an account](../../read-index.md), which closes the known issue.
