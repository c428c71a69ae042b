# A read on another connection missed a confirmed write

- **Found by:** the project's own tests of real processes, which had been given waits for it.
- **How it showed:** A command read an old balance just after the one before it had changed that.
- **Cause:** A query waited only for its own connection's outcomes, and those of closed ones at the same gateway.
- **Fix:** A query waits for its holder's outcomes on any connection of the gateway. It also goes only to a node that has run
  an anchor from after its connection opened. Dating every query that way would cover connections that are already open
  elsewhere, but add a commit to each read. They stay a known issue.
- **Cost:** An entry in a map for each outcome. The first query of a connection waits up to a commit and a block.
- **Test:** `a_query_reflects_the_outcomes_of_its_holders_other_connections` and the one after it.
- **A gap in the fix:** An independent test found that a new connection's page could still call a cancelled order open. A page
  now waits for such an anchor to be sealed (`a_new_connections_page_waits_for_the_seal_of_all_from_before_it`).
- **Left out:** The JSON API's own fetch of the markets does not wait. Each price of an unlisted symbol held its connection up.
