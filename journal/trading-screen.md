# A trading screen that gateways serve

## The problem

People who trade by hand had one sample page: a single market, raw JSON, and a box for the secret key. It spoke the API itself,
and so had its own bugs in retries, keys and lists. It needed a certificate warning to be clicked away even on a local venue.

The options below were weighed by reasoning. Only the chosen ones were built.

## Where the files live

| option | for | against |
|---|---|---|
| Built by `build.rs` | One command | `cargo install` would need Node |
| Committed as built | One command, and no Node | Minified, fetched code in the repository |
| Embedded if they exist at compile time | One file to deploy | Whoever builds the screen second waits minutes for Rust again, and two binaries of one commit differ |
| **Found at run time** | Either order works, with no restart | A release is a binary and a folder |

A binary knows the checkout that it was built from, but only a venue on one machine looks there. On a deployed host, somebody
else might be able to create that path.

The files have no hash in their names. Behind a load balancer during an upgrade, a hashed script would be missing at every
gateway of the other release.

## The demo's shortcut

A switch in the gateway would be one setting away from a deployed venue. So the shortcut is a server inside `up`, which already
refuses a deployed folder. It does not hand out alice's secret. It does for the page what `tidewater authorise` does, so the demo
runs the same code for keys as a real venue. It passes WebSockets on to all seven gateways, so killing one shows a real failover.

## Two keys for a browser

The first plan was one agent key. But an agent cancels only its own orders, so an owner could not have cancelled an order from the
command line, or one of its bot's. A grant is either a trader's or a supervisor's, and a grant for both would change the rules.
So a browser has one key of each kind. The cost is that an account has room for 16 browsers, and that a browser cannot amend others' orders.

The grants do not expire, because expiry removes the agent's orders, and with them the stops that protect a position.

## Staying true

The sample page had shown false lists after an outage and after a restore. The screen never applies records to a list. It takes the
account's feed only as a sign that something changed, and reads the list again, at most four times a second. When a feed is
interrupted, its panel turns grey and begins afresh, although the SDK could resume it. That costs queries: two for each reading of the
open orders, a reading every 5 s at rest, and two readings of the margin a second while there is a position.

A connection can be well while the venue makes no blocks, so "live" also needs a new height within 3 s. A client never reads a block
older than one that it has seen, so it would wait for ever at a new venue. One that is out of touch for 8 s is therefore replaced.

## Cost and liquidation price

The venue has no query for "what if". The screen repeats its margin rules in exact decimals, and tests compare what it foretold with what
the venue then reports: to the cent and the tick, for cross and isolated positions that are opened, added to, reduced and reversed, with tiers
and a holder's own fees. A query in the engine would keep the rule in one place, but would cost an executor some work at each keystroke.

## What went wrong

- The largest size counted an isolated position's margin toward reversing it. The venue does not, and rejected the order.
- The account's tabs were rebuilt when the login finished, which threw away a tab that had just been chosen. Only a run on a
  busy machine was slow enough to show it.
- The manual first said to end a browser with `retire-key`. A retired key keeps its grant, and so one of the 16 places. `revoke` frees it.
- A change of market drew once more on the chart that had just been removed.
- A banner for "not live" pushed the page down, and so moved buttons under the pointer. It now has a place of its own in the header.

An independent test, by a model that had not written the screen, found more:

- Profit and equity stood still for 5 s at a time under "Live". The `margin` topic follows marks only every so many blocks, and the guess had
  been that blocks always come every few milliseconds. A quiet venue makes far fewer.
- An outcome rounded its price to four decimals, so a coin worth 0.000012 was "filled at 0".
- Outcomes covered the buttons that close a position, a tablet cut those off, and a reload during an outage looked like a logout.

## Smoothness

`benches/frames.ts` watched the first market during `signal-burst`, once, with a development build on a shared 32-core machine. The venue
was overloaded, and its cancels had a p99 of 1.5 s. The page drew 1,213 frames in 20.2 s, with a median gap of 17 ms, a p99 of 22 ms and at
most 35 ms. No account was open. A test covers one with up to 1,500 orders, but counts elements and does not time them.

The benchmark later gained an open account, with the tab of agents showing. With 37% of the host's time stolen, the page drew 1,117 frames in 20.0 s, with a p99 of
44 ms, and its thread worked for 10.2 s of 28.1. At a quarter of the speed and with 48% stolen it drew 304 frames in 19.7 s, so it has little to spare on a slow phone.

Two changes were tried against a small venue that sent about 1,000 takes a second to one market, twice each. The page's thread was busy for 31 and 36% of the time.
Drawing all panels on one beat gave 28 and 27%. Reusing the rows of the list of trades as well gave 29 and 24%. Neither was kept, since the gain is little more than the
noise, and under half of the time is in scripts.

## Agents

The browser's supervisor key can read every grant and revoke an agent, so stopping one needs no owner's key. Granting, and lifting a breach, widen what can be lost, so they
need it. So does narrowing, since the venue knows only a grant that replaces the last. That is also why a form holds every term, and closes if the grant changes
meanwhile: an independent test found it writing old, wider limits back.

A form can show the command instead of reading the key's file. A symbol may hold any character, so the command quotes it, and a test runs that command in a shell.

The first layout was checked at 360 and 1,440 pixels. In between, an agent's terms shrank to a word a line under its buttons. A breach also showed only for as long as
its notice, and is now marked on the tab, at the cost of one more query every 5 s.

## A race in the demo's oracle

On a busy machine, two of the screen's tests waited for ever for a mark that they had set. The page was right. The demo's oracle makes a key,
reads the marks and repeats them, and so undid a price that was posted by hand with a smaller key but had yet to run. On `continental`, 6 of 100
such prices were lost. A still venue now makes that key a round ahead, and lost none of 100. A price that takes over a second to run can still be lost.
So can one on a moving demo, whose keys must date its prices.
