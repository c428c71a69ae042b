# What a client had sent only to its second gateway was never sent again

- **Found by:** an independent test of what clients feel when a region fails, by a model that had not written the SDKs.
- **How it showed:** The client's own gateway stood still for 0.2 s, so it turned to its second, whose region then froze. Its own gateway was sound again, but the
  messages at the second waited for up to 10 s, and cancels expired.
- **Cause:** Only messages at the first gateway were watched. Also, while the first ailed, each of its pongs diverted the client again on the strength of the
  second's last pong, however old.
- **Fix:** Each gateway has its list of unanswered messages, and the lists change places with the gateways. A late message at the second has it pinged, and follows to
  the first if that ping is 25 ms overdue or says that it ails. An overdue ping also ends the second's claim to be well. The three SDKs, the benchmark and the
  simulator all do so.
- **A wrong guess:** At first, messages at the second were reviewed only once the diversion had ended. The seeded search found waits of over 500 ms, since a gateway that
  ails is pinged only every 250 ms, and it took two of those to end the diversion.
- **Tests:** `every_message_is_answered_soon_after_either_gateway_can_deliver` searches 3,000 pairs of faults, and passed 60,000 once. The scenario "what went only to the
  second follows to the first…" holds the SDKs to it. With the Python SDK on real processes and a busy machine, the longest fate in three losses went from
  10,201 ms to 283.
- **Cost:** A diverted message may get one more copy, and a late one has the second gateway pinged as often as it would have the first. Not measured under load.
