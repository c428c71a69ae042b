# After a reordering, new addresses gave replicas other numbers

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** The host list was reordered, and `init --stopped` later changed every address. Six of seven machines
  got another number than that of the data that they were to be given.
- **Cause:** A line with no address in common fell back on its place, and `init` took a replica's number for its place.
- **Fix:** The cluster file records each replica's place where it differs. With `--stopped`, `init` refuses an edit in
  which a line has lost both its machines and its place, unless its region leaves only one choice.
- **Cost:** Such an edit takes two runs of `init`. Lines of one region that swap places as their addresses change cannot
  be told from lines that stayed.
- **Test:** `a_reordered_list_keeps_its_numbers_when_every_address_changes` and the one after it.

**Since then** the host list [says which node is which, and which is private](../../numbered-hosts.md). That replaced this fix and its tests,
and closed what it left open.
