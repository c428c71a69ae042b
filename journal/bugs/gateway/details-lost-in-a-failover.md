# Outcomes came without their details when a gateway changed its executor

- **Who found it:** an independent check of clients' records, by a model that had not written the system.
- **How it showed:** a few takes in thousands had no `Traded`, with no sign that the client should ask.
- **Cause:** details went only to a gateway that was attached as the message ran. Outcomes also come from look-ups,
  probes and a shadowing executor.
- **Fix:** every executor keeps each gateway's recent details, and sends them when it attaches or probes. A shadow sends
  those of the outcomes that it reports. The gateway passes each on once.
- **Cost:** up to about 6 MB for each gateway at each executor and follower.
- **Test:** `a_gateway_that_comes_from_another_executor_gets_the_details_that_it_missed` of the executor.
