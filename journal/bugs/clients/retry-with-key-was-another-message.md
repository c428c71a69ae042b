# The documented retry with `--key` exited 1 for a message that had run

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** `dead-man N`, `grant --expires-in` and `place --within-ms`, sent again with `--key`, were told that
  the key was used for another message.
- **Cause:** Each run counted its times from the present, and so made another action.
- **Fix:** The key is made first, at the venue's time, and times count from it. `--within-ms` now goes with `--key`.
- **Cost:** None.
- **Test:** `exit_codes_tell_what_ran` in tests/clients/cli.rs.
