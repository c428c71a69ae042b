# `tidewater cancel KEY KEY` exited 0 and left an agent's orders live

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** An owner named two of its agent's orders, was told that 0 were cancelled, and both then filled.
- **Cause:** Several keys became a cancel-many that named the signer as each order's sender. Only a plain cancel
  searches an owner's agents.
- **Fix:** If the cancel-many removes fewer orders than were named, a plain cancel follows for each, under keys that are
  derived from the first, so that `--key` repeats them all. The command exits 0 only if each order is gone.
- **Cost:** Agents' orders go one round trip after the signer's own, at one more cancel for each key.
- **Test:** `exit_codes_tell_what_ran` in tests/clients/cli.rs.
