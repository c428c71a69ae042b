# On SIGTERM a gateway dropped the verdicts of a client that kept sending

- **Who found it:** an independent test of the gateway, by a model that had not written it.
- **How it showed:** `Goodbye` came after 0.8 s with copies in flight, which then ran.
- **Cause:** the gateway went on taking copies, so a steady client always had some waiting, and was dismissed
  regardless.
- **Fix:** after 0.8 s its new copies are refused as `Unavailable`, and `Goodbye` follows its last verdict.
- **Cost:** such a client's messages are refused for about one commit before it moves.
- **Test:** `a_draining_gateway_refuses_a_busy_client_more_and_answers_all_that_it_took` of the gateway.
