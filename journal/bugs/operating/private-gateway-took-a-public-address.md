# `private = false` left a proxy in front of a private gateway

- **Found by:** a model, from reading, while it tried a safer default.
- **How it showed:** With every node on one address, the only gateway was marked `private = false`, as the manual says for
  one behind a proxy. `init` gave it new ports, and its old ones to the private gateway that it added.
- **Cause:** An added gateway took the number of the most alike private one, and with it the ports.
- **Fix:** It takes none from a private gateway whose host and home a newly public line has.
- **Cost:** A public gateway that is new on the host of an added one, with the same home, looks the same. The added one
  then gets another number and other ports, which `init` prints.
- **Test:** `a_gateway_that_is_made_public_leaves_its_address_to_no_private_one`, in `crates/formats/config/tests/edits.rs`.
  It failed without the fix.

**Since then** the host list [says which node is which, and which is private](../../numbered-hosts.md). That replaced this fix and its tests,
and closed what it left open.
