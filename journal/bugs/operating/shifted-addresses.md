# New addresses that overlapped the old began an empty venue

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** Seven stopped machines went from .10-.16 to .11-.17, each line in its place. `init --stopped` gave each
  another's number. They found no data under those names and began at block 1, with `status` green.
- **Cause:** An address counted before a line's place, so the edit passed for one replaced machine. A primary looked only
  at its own marks.
- **Fix:** `init` refuses a line that has one replica's address and another's place, with `--stopped` or if its region
  differs too. In one region and without `--stopped`, a shift by one is the same list as a replaced first line, so it cannot
  refuse that. A primary therefore never begins a venue on a machine that has the marks of another host's primary. Its
  greeting says that the venue has traded, since a second such test found that one new machine led the six others into a new one.
- **Cost:** Reordering needs a run of `init` of its own if regions change or `--stopped` is given. Passing addresses between
  machines takes two runs. One machine with an earlier venue's marks keeps a new venue from beginning, until `marks` is deleted
  on every host.
- **Test:** `addresses_that_pass_from_one_replica_to_another_renumber_none` in `crates/formats/config/tests/edits.rs`,
  and `machines_that_get_each_others_addresses_make_no_new_venue` in `tests/operations/history.rs`. Each failed without
  the fix.

**Since then** the host list [says which node is which, and which is private](../../numbered-hosts.md). That replaced this fix and its tests,
and closed what it left open.
