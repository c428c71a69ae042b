# After a restore, an archive follower gets no past while the store refuses writes

- **Found by:** a reading of the code, by a model that had not written it, and then shown on real processes.
- **How it showed:** For 32 s the follower began at block 382, and said that it was still fetching. It was whole within 4 s of writes being allowed.
- **Cause:** By reading, a turn ends when the history's claim cannot be stored, before it looks in earlier epochs' folders.
- **Fix:** None was tried. The turn could look there all the same.
- **Cost:** None.
- **Test:** None. One of the cores, with a store that refused every write, did not show it, for an unknown reason.
