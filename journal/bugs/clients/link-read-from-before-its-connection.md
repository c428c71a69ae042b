# A new connection to Hyperliquid's API read from before a confirmed trade

- **Who found it:** An independent test of the clients, by a model that had not written them.
- **How it showed:** With one region 70 or 150 ms away, a client traded at one gateway and then connected to another. In 60 of 60
  reads it got the old position, or a cancelled order as open.
- **Cause:** A read waits for all that ran before its connection opened. But all requests of a link share one connection inside
  the gateway, which may be minutes old.
- **Fix:** Each client's connection moves that moment up when it first uses the link. So the link's next reads wait for a commit.
- **Test:** `each_new_connection_brings_an_old_link_up_to_date_once`.
- **Cost:** A modify by cloid reads first. Beside a program that connects anew for each poll with the same token, its median went from
  55 to 83 ms with 20 ms between regions.
