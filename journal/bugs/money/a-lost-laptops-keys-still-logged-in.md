# A lost laptop's keys still logged in after the manual's steps

- **Found by:** an independent test of the guards, by a model that had not written them, by reading.
- **How it showed:** The screen, `authorise` and the manual said to revoke both keys. They could then still log in, and use the share, queries and subscriptions that the owner's minted keys have in common.
- **Cause:** A revocation ends a grant, and not a key. `retire-key` ends the key, but leaves a supervisor in one of its account's 16 places, and nothing pointed to it.
- **Fix:** `tidewater revoke --retire` does both, and all three now name that.
- **What stays:** A key that is only revoked still logs in. It must look up the fates of what it had sent, and may be granted again, for which the command line logs it in to learn its number.
  The engine cannot tell a browser's key from such an agent's. The page's own **Revoke** does not retire.
- **Cost:** None.
- **Test:** `one_command_takes_a_lost_keys_rights_its_place_and_its_login`.
