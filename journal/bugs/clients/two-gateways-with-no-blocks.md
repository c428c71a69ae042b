# A client stayed with two gateways that had no blocks, while a third was well

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** `watch_headers` hung for as long as both were cut off.
- **Cause:** A lack of blocks at both was taken for the venue's.
- **Fix:** A gateway that shows no new block for `silence` is left, whether or not there is a second.
- **Cost:** With no quorum, such clients try the gateways in turn, as others always did.
- **Test:** `two_gateways_that_show_no_new_block_are_left_for_a_third`, and its Python counterpart in test_second.py.
