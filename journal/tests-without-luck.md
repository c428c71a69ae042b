# Tests of real processes that do not depend on luck

## Problem

CI refused three submissions of four for tests that failed now and then. A host that stalls for a second gives its venue a real outage:
gateways answer `unavailable`, and takes are then rejected for 2 s. The tests had gained retries for that, which also passed a venue that
did so with no cause.

## Options

| option | verdict |
|---|---|
| Retry, but only after asking the venue whether it had an outage | Every take and read in four languages needs a wrapper, and Hyperliquid's clients can be wrapped only by patching them. A request that is signed again is another request. It also needs a new query, which 0.4.0's nodes would not survive. Not built |
| Run a failed test again if its venue had an outage | One wrapper would do, but it would hide any bug that shows in an outage. Not built |
| Keep venues in memory | It was so. It hides every race with a disk, and the stalls of CPU remain |
| **Remove what stalls the host** | Chosen: [`--frugal`](bugs/testing/venues-stalled-their-host.md) |
| **Let a venue call only a longer pause an outage** | Chosen: `--outage-ms`. A stall then costs only time, so tests need no retries, and any reopening or `unavailable` fails them |

Seals already carried the limit of an outage, since it follows the round trip. So the setting changes no rules and no format, and nodes
need not agree on it. It is not in `cluster.toml`, because a new key would stop 0.4.0.

## What it gives up

With 30 s, those tests cannot see a venue that pauses for a few seconds of its own accord. They never told that from the machine's doing.
The benchmark's tests, the audit, the tests of operations and those of failover keep the real limit, and the simulator times every gap.

A stall of over 10 s still fails most tests, because keys expire.
