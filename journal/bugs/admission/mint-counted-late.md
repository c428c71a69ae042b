# A mint's blocks were counted from the check of its proof, not from its arrival

**Who found it.** A model that compared the limits of admission with the promises.

**How it showed.** By reading. A mint's reply could give a later `arrived` height than the true one, and so hide that
it was `late`.

**Cause.** A mint became a copy only once another thread had checked its proof. No seal waited for that.

**Fix.** The mint keeps the height at which it came. The gateway's watermark waits for the check, for up to 50 ms,
unless the mint is behind others of its holder.

**Cost.** A seal can wait for one check, which takes about a millisecond unless a crowd is logging in.

**Test.** `a_mint_counts_from_its_arrival_and_seals_wait_a_while_for_its_proof_to_be_checked`, in the gateway's
`sessions.rs`.
