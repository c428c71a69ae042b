# A feed update that took over a second to arrive was never delivered

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** After a requote of 150 ladders on a link of 10 Mbit/s, the client left a gateway every 1.6 s, and
  asked the next for the same block.
- **Cause:** Pongs wait behind the update, so the idle second gateway kept beating the first.
- **Fix:** A gateway is not left while a reply is arriving. New messages are still diverted.
- **Cost:** A gateway that freezes in the middle of a reply is left up to half of `silence` later.
- **Test:** In both SDKs' scripted tests, `a_gateway_is_not_left_while_an_update_is_arriving`.
