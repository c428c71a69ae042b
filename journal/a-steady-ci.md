# One verdict for the same code

## Problem

CI refused five of twelve submissions, each for one test of real processes. A review on a busy machine saw 19 of those 199 tests fail, and no test of
any other kind. So no single test was to blame: each needs to fail only once in 370 runs.

## Finding failures: how to stall a test

| option | verdict |
|---|---|
| Load the machine | It cannot be repeated, and it slows everybody else |
| SIGSTOP and SIGCONT for the test's processes | Nodes are in process groups of their own, and SIGCONT would end a pause that the test made |
| **A cgroup's freezer** | Chosen. It holds every descendant and nothing else, and a paused process stays paused. It needs root or a delegated cgroup |

The first `scripts/stress` said that every run had passed when one had failed: with `--stress-count`, nextest 0.9.143 exits with its last round's verdict. A
test that was made to fail once showed it. The script now reads nextest's summaries.

## Ports and files

Each test has a network namespace, and a user who is not root gets it through a user namespace. That broke one thing. Tests claimed a loopback subnet by
listening on a port, and SeaweedFS names sockets in `/tmp` after ports that follow from the subnet. The claim is now a file lock.

A test deletes its temporary folders as it unwinds. A new kind of folder would have needed a change in every test, and each later one could forget it. Instead
a panic hook gives all files hard links. The kept logs explained two of the failures below at once.

## What outlasts a stall

`TIDEWATER_OUTAGE_MS` now also lengthens a command's patience, the wait for an acked copy, a handshake, a node's answer to `status`, the screen's authorisation,
and how long a silent peer keeps its link against a clone. With the variable unset, each of those limits is as before. Fault tests do not set it for their nodes.

It does not lengthen the 5 s for a query, which executors keep too. The Rust client asks again, but a read over HTTP can still get a 503 after such a stall.

## One run of nearly all of them under stalls

232 tests ran once each, frozen for 1 to 2 s about every 6 s, while other work kept 32 cores at a load of 200 to 450. The live upgrades, the demo and the SDKs' scripted
tests were left out. Nine failed.

| test | cause | change |
|---|---|---|
| Hyperliquid's budgets | Its market was priced once, and went stale | A thread repeats each test's prices |
| The generated clients | Probably, keys expired during twenty TLS handshakes. The test did not print the answer | It connects first, and prints the answer |
| Python's 1,024 subscriptions | One limit of 120 s on two thousand steps | Each step keeps its own limit, and the whole has 20 minutes |
| The screen's last gateway | The case before it froze the primaries for 40 s, so the venue was reopening | That case ends the reopening |
| `retired_removed_and_duplicate_nodes…` | A clone takes the place of a node that is silent for 300 ms. It did, and the test waited for its exit without end | Its nodes overlook pauses, and the wait has a limit |
| `an_upgrade_can_go_back…` | It named rules 6 and 7, and failed every time once rules 7 were open | It follows the newest rules |
| Two tests of upgrades | I had built them in the middle of the change to rules 7 | None. Both passed when built again |
| `senders_turn_from_a_deaf_gateway…` | It demands that no key is missed, and a stall of over 1 s rightly makes gateways refuse | **Not mended.** The checker demands a reopening after such a gap, so its nodes cannot overlook one, and any excuse would loosen a fault test |

My own two new tests each failed 2 of 20 runs at a load of 450 to 900. Both had a margin of a few seconds, which is no margin. One now measures whether it built the state that it
is about, and the other no longer delays the handshake. Each then passed 6 runs, and the test of clones 4. Eight other runs, at a load of 900, waited 120 s in vain for their venues to be ready.
The mends of Hyperliquid's budgets, Python's subscriptions and the screen's last gateway were not run to their end.

## The screen's three failures

None came again in 60 cases under twice the usual stalls, so the causes are read from the code.

- **"bob · Account 1" never appeared.** The page gave the demo's server 20 s for four requests of 10 s each, and its own check had 10 s. It now waits for the
  server's answer, and takes its patience from the server.
- **A second order was never placed.** If the page stops being live between Playwright's check and its click, it rightly places nothing, and says so. The test then presses once
  the page is live. **"Live" after SIGSTOP** fits a stop that was late. The test waits for every thread, and for the 3 s in which an answer counts.
- **No "Connect" on a new page.** Not found. Sixty new pages under 106 stalls all showed it.

I tried dating the page's pulse from its question and not its answer. That would make it flicker at a round trip of over 1 s, so I took it out.

## Versions

Every Python and npm environment has a lock file, and installs only wheels, since building a package fetches the newest build tools. There is no `rust-toolchain.toml`: where rustup can fetch
nothing, it would stop every build. `.ci/run` uses Rust 1.95.0 if it has or can get that, and says so if not. Debian's packages are not pinned, since its mirrors drop old versions.
