# A backfill of candles through ccxt skipped all but the last 1,000

**Found by** an independent test of the clients, by a model that had not written it.

**How it showed.** Of 1,060 minutes, the first 60 were missing, with no error.

**Cause.** `candleSnapshot` gave the end of its range, and clients page from the start.

**Fix.** With a start, it gives the first 5,000.

**Cost.** A long range takes several queries.

**Test.** `candles_are_read_from_their_start`, in the Hyperliquid crate.
