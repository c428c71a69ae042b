# After new disks, some reads of a discarded past passed for whole, and `status` said nothing

- **Found by:** an independent test of operations, and then by going through every read.
- **How it showed:** Old fills, withdrawals and candles were gone from the API. Pages said so, but candles simply began
  later, and `tidewater trades` dropped the mark.
- **Cause:** A list of candles has no mark, and was cut short on purpose. No metric said where the index begins.
- **Fix:** Such candles are `too_old`. `status` warns, and names the last nodes that list everything. It does not fail, since
  the operator chose to discard, and every step of the runbook waits for it.
- **Test:** `no_read_of_blocks_that_only_the_store_holds_passes_for_whole`.
