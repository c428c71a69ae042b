# A grant outlived a supervisor's revocation that had the same key

- **Who found it:** an independent check of clients' records, with senders that share keys.
- **How it showed:** The owner's grant ran after the revocation and was `Done`, though it was not made after it.
- **Cause:** A revocation barred only smaller keys. An owner cannot use one key twice, but its supervisor can use the owner's.
- **Fix:** Under rules 5 a supervisor's revocation bars its own key too.
- **Cost:** None.
- **Test:** The engine's `fixes/authority/revocation_wins_tie.rs`.
