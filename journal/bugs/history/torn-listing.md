# `backup --from` of a live store mixed pages of different moments

- **Found by:** an independent test of disks and libraries, by a model that had not written it.
- **How it showed:** The backup had input to block 747 and a snapshot of block 897, though the store had no gap.
- **Cause:** One listing in order of name saw the input first and the snapshots last.
- **Fix:** Snapshots are listed first, then records, fates and input, which is the reverse of the order of upload.
  `backup` exits 1 on a gap.
- **Cost:** Three more requests.
- **Test:** `a_listing_shows_all_that_its_snapshots_rest_on`, in the bucket's tests.
