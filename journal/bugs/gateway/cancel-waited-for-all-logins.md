# Retiring one key stopped a large client's cancels

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** With 45,000 senders on a client, a cancel took 9 to 13 s in Python, and was refused in Rust.
- **Cause:** A logout closes all of a client's connections, and a new one was used only once every sender had logged in
  again.
- **Fix:** A connection is used after its first 64 logins, and a sender with something to send logs in at once. A key
  whose number has changed in a restore counts as retired.
- **Cost:** None.
- **Test:** In both SDKs' scripted tests, `a_cancel_does_not_wait_for_all_the_other_senders_to_log_in_again`.
