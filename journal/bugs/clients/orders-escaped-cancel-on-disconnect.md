# Orders outlived a dead maker despite cancel on disconnect

- **Found by:** an independent test of the SDKs, by a model that had not written them.
- **How it showed:** A Python maker passed its own fresh keys, or sent through a second login of its key. Replies
  stopped for 3 s and it was killed. Over 30 orders that it sent after the switch fired stayed, and were filled.
- **Cause:** Any given key counted as a retry, and was not checked against the confirmed switch. Rust's `resubmit` did
  the same. And the switch belonged to one `Sender` object, while the venue has one for each sender.
- **Fix:** Every order that may rest is checked, whoever made its key. All logins of a sender on a client share the
  switch. A saved key that cannot be sent is looked up, since it may have run before.
- **Cost:** A saved key waits while the switch is unconfirmed. Two clients of one key still share the venue's one
  switch.
- **Test:** `the_switch_holds_back_a_saved_key_and_a_second_logins_order`, in both SDKs' scripted tests.
- **Why that stays:** No order says which client of a key sent it, so the engine cannot remove one client's alone. Nor can it refuse the second
  client's switch, which looks just like that of the first after a restart. A key for each client gives each its own switch.
- **A fix is left, untried:** A reader pointed out that the engine need not tell the orders apart. Each client's switch could carry a number, and the
  sender be swept when any is due. The living client would then lose its quotes too, but a dead one's would never stay. It costs a field.
