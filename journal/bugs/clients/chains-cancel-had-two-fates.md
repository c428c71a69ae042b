# One client was told that a chain's cancel had succeeded, and another that it was rejected

- **Found by:** an independent test on real processes, in 5 of 340 cancels. Its script was lost. A new one drew 800 chains of limit orders, stops
  and invalid orders, from owners, agents and supervisors, with the Python SDK. In 249 the first client got `Cancelled` and a second `Rejected`.
- **Cause:** The engine was right, and the key had one outcome, `Swept`. Each client [translates that](../../a-chains-cancel.md) by the fate of the
  link that the cancel names, and three of its rules depended on who asked and when.
  - The first client answers while the link is still held back, and says that it was stopped. The link then runs, and is rejected for a
    reason that the engine checks before the cancel, such as that its predecessor is gone. A later client saw only a rejected link, and said `OrderGone` (150).
  - A resend is repeated under a new key. A supervisor's repeat is `Ambiguous`, and that was given as the old key's outcome (99).
  - A look-up finds only the sender's own keys. So a resend said of an agent's link that it never ran, even if it had rested. Only the size and market were wrong.
- **Fix:** A rejected link is gone only if it ran in a block before the cancel's, which no later event changes. A rejected repeat gives `Unknown`. An owner
  with agents, whose resend finds no such link of its own, gets `Swept`. The same script then showed no such pair.
- **The fix's own mistake:** It asked whether the owner has agents now. Once the grant had ended, a resend again said that a filled link had
  been stopped. Any resend that finds no link of its own now gets `Swept`, and the two queries for agents are gone. The test is the shared
  scenario "a saved cancel never says that it stopped a link which it cannot find".
- **Cost:** The two answers can still differ in how much they say. Of the 800, the resend got `Swept` for the first client's `Cancelled` in 68. One or the
  other got `Unknown` in 157, all of them supervisors'.
- **Not built:** An action of rules 6 that names a chain, with the fingerprint and outcome of a plain cancel. Only that makes the answers identical. It needs
  all of the above until `finalize`, and the SDKs would have to know which rules are in force before each cancel.
- **Test:** `a_resent_cancel_calls_its_link_gone_only_if` and `a_rejection_of_the_repeat` in both SDKs' scripted tests, and the two tests that end in
  `an_agents_placed_link_did_not_run` on real processes. All failed before the fix.
