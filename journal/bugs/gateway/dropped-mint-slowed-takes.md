# A client that sent a mint and hung up halved the rate of blocks

**Found by** an independent test of admission, by a model that had not written it. At 25 such connections a second, the
median take went from 17 ms to about 40.

**Cause.** A gateway holds its watermark while a mint's proof is checked, for up to 50 ms. The proof of a closed connection
is never checked, so nothing ended the hold.

**Fix.** The hold ends with its connection. It costs nothing.

**Test.** `seals_wait_for_no_mint_whose_connection_has_closed`.
