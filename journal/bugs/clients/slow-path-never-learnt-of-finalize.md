# Over a slow path, the Rust SDK never learnt that an upgrade was final

- **Found by:** a review of the known issues, by a model that had not written the code.
- **How it showed:** By reading, and then against a scripted gateway.
- **Cause:** A new connection, a login and a message had 2 s in all.
- **Fix:** They have the client's patience, for as long as the gateway answers pings. The question about budgets goes the same way.
- **Test:** `the_question_may_take_longer_than_the_silence_while_its_gateway_answers_pings`.
- **Cost:** A gateway that answers pings and not the question is left later.
