# After a restore, an SDK's old sender could act as another key of the same client

- **Who found it:** a lead from an independent test of the clients, by a model that had not written them.
- **How it showed:** In a scripted test, a restore gave one key the number that another had had. The other's message went
  out on a connection where that number was logged in.
- **Cause:** A message names its sender by number. The SDKs forgot a key whose number had changed, but its login stayed on
  the connection.
- **Fix:** They close a connection on which a key has come back with the number of another of their senders. A program
  that logs such a key in again by itself must still drop its old senders.
- **Cost:** One more connection for each such key.
- **Test:** In both SDKs' scripted tests, `a_sender_does_not_act_as_the_key_that_a_restore_has_given_its_number`.
