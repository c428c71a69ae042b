# A removed archive's number came back as a plain follower, which deleted the only copy of old blocks

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it showed:** An archive that had only ever run 0.5.0 was taken off the host list. Its number was then added without `archive = true`, and the follower
  deleted its oldest blocks within a second.
- **Cause:** `init` compared the list only with the last cluster file, which had no such follower. The folder had no mark, since 0.5.0 wrote none.
- **Fix:** The cluster file keeps a generation for every node that was ever removed. `init` and `apply` give such a follower's number only to an archive.
- **Cost:** A plain follower that was removed needs a new number too, since the file does not say what it was.
- **Test:** `a_removed_followers_number_comes_back_only_as_an_archive`.
