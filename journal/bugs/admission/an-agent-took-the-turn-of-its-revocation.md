# With nearly full disks, an agent took the turn of its own revocation

- **Who found it:** An independent test of [the fix for a crowd](../history/quiet-holders-used-the-reserve.md), by a model that had not written it. No release has this bug.
- **How it showed:** While 1,500 holders sent, 11 of 15 revocations of agents that kept sending waited over 3 s. A holder that refreshed a switch waited 5 to 26 s for its cancel-all.
- **Cause:** That fix kept one figure for each holder and class, so whatever else the holder sent lowered the revocation's rank.
- **Fix:** The owner's key has other figures than its agents, and switches have others again.
- **Cost:** With nearly full disks a holder can have up to four turns in the class `exit`, and two in the others. The venue's total is unchanged.
- **Test:** `neither_an_agent_nor_a_switch_uses_up_the_turn_of_its_owners_revocation`, which failed before.
