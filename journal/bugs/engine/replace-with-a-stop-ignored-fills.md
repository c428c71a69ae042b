# `tidewater replace --stop` silently ignored the old order's fills

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** An order for 0.010 had filled 0.006, and its replacement was a stop for 0.010 more.
- **Cause:** A stop cannot amend, so the command sent a replace, with or without `--ignore-fills`.
- **Fix:** Without that option it refuses if the old order rests, or is a stop with fills. Taking the fills off the size
  would miss those on the way, and make a retry with `--key` another message. A stop that fires while its move is on its
  way is still replaced in full.
- **Cost:** Two queries before a stop is moved.
- **Test:** The session of trades in tests/clients/cli.rs.
