# A step back to 0.4.0 hid a store whose prefix has a `~`

- **Found by:** an independent test of mixed releases, by a model that had not written them.
- **How it showed:** A venue got its store with the roll to this release, stepped back and rolled again. Its old withdrawals
  could not be read.
- **Cause:** This release used the prefix [as given](prefix-was-escaped.md). 0.4.0 then wrote under the escaped one, which
  this release preferred from then on.
- **Fix:** A venue that has not been finalized begins a store under the escaped prefix. Where both have files, nodes use the
  one with spans.
- **Cost:** Such a venue keeps the percent signs.
- **Test:** `a_prefix_is_used_as_given_unless_an_earlier_release_has_stored_files_under_its_escaped_form`.
- **A gap in the fix:** An independent test found that a node on an empty disk took the venue for new. A node now counts it as
  not finalized until it has run an anchor that says so, and only the store's first file settles the prefix.
