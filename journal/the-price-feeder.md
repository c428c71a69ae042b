# A program that sends prices

**The problem.** A trial as a new operator found no program that sends prices, though one wrong oracle can empty accounts. Each
operator would have had to write the code for sources, stale data and rounding.

## Choices

Only the chosen options were built. The others fell on reasoning, so they have no numbers.

| question | not chosen | chosen |
|---|---|---|
| How to read sources | A WebSocket adapter for each venue. It is fresher by about 250 ms, but each is code that only the real venue can test | Polling, with paths into the JSON. A new venue is five lines of the file |
| Numbers | `serde_json::Value`, which makes floats. Its `arbitrary_precision` would change JSON for the whole binary | A tree of raw text, parsed on demand, and whole numbers of 10^-18 |
| The middle | The plain median of the fresh sources. With two of them, and one wrong by 1,000, that is 500 times too high | Readings near a middle one, which must be over half of *all* the market's sources |
| `min_sources` | Any number. Two wrong sources of five could then set the price while the others were down | Over half, or the file is refused |
| A source's failure | Drop it at once, so that a market flaps with each lost request | Its last price counts until `max_age_ms` |
| A price's age | From the answer's arrival, which makes a slow answer look fresh | From the request's departure, or the answer's own time |
| All sources wrong alike | Trust them. A wrong symbol or unit in the file does that, and the venue follows any price after 1 s | Leave the market out beyond 20 times the mark |

The last has a cost: the oracle will not repair a mark that is already over 20 times wrong, until the setting is raised. A factor of 2
would also have stopped real gaps after an outage. A factor of 20 stops slips of 100 and 1,000, and lets a slip of 10 through.

**A wrong guess:** that a removed oracle learns of it from a refused price. That held in the test's first run. In the second the
gateways had dropped its key first, and it ran on for good with no login. It now makes one read a second, and logs in anew when that fails. The same loop
follows a new `cluster.toml` or `ca.pem`, without which a change of authority would have stopped the prices at the next reconnection.

## What was tested

Thirteen kinds of bad source, on loopback, each beside two sound ones and beside one. Five of them also against a venue of real processes, where
every price in every block was then compared with the two that were right. A property test draws minorities that collude, with sound sources missing.

No real venue was called, and so no TLS connection to one. The example's fields for Binance are from its own SDK and its page on market data, and
for Bybit from its documentation. Those for OKX are from two third parties' copies of its documentation.
