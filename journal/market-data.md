# Market data, labels and details

The mark had to be polled from `Markets`, at 42 KB a call, and there were no trades or candles to ask for. None of the
options below was timed: they were chosen by where their work falls.

| need | chosen | passed over |
|---|---|---|
| Trades and candles | Lists in the index of the past, which already reads every block on a thread of low priority | Sums at each gateway, which would stream every block to all of them and forget at a restart |
| A stream of tickers | A gateway asks for all of them every 50 ms while anybody follows, and passes on the changes | A record for each change of the mark, best price or open interest, which every block and the archive would carry. The mark cannot be worked out from a block, since a far price is pending |
| Labels | A table of their own, so that an order stays one cache line. They need not be unique | A unique label, which a cancelled order would hold until its block is sealed |
| A taker's price and fee | Sent beside the outcome, and read from the block for a retry | Wider outcomes, which every key's row would pay for |
| A browser's login | It signs the host's name, which its TLS has checked | Signing the challenge alone, which any site could pass on |

**A plain replace still places its whole size.** Released clients may send what remains, and counting fills again would
shrink their orders. Only the command line changed. A chain that was reordered ended with no order, so the SDKs now send a
link only once the one before has its fate.

**What was wrong at first.** Candles took each fill's kind from its taker. In a block of the first rules a deleveraged taker
looks liquidated, so prices that nobody bid reached the candles. The test against sums of the trades found it.

**Generated clients.** `openapi-python-client` dropped every route that used an `allOf` over a union. The description is now
multiplied out into named variants.
