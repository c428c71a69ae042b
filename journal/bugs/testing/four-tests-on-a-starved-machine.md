# Four tests failed a right venue on a starved machine

**Found by** one run of all the tests of real processes, at a load of up to 480 on 32 cores. It took 2.6 times as long as the one before.

| test | how it showed | cause | fix |
|---|---|---|---|
| `one_gateway_serves_2500_websockets_at_once` | A handshake was reset | A gateway that is behind closes a caller after a second (inferred) | That second follows `--outage-ms` too |
| `costly_messages_are_throttled_by_their_cost…` | No throttle in 120 s | The flood waited for its answers, and fell below the capacity (inferred) | It sends more at once when answers are slow |
| `a_store_with_damaged_or_lost_files_gives_a_backup…` | Its set-up lacked the last block's records | They are written after their input, and a backup needs only that | It backs up until it has them |
| `its_sdk_and_ccxt_trade_unmodified` | "A test hangs" | The limit of 600 s was on all of its tests together. Its twin took 569 s, in place of 127 | Each has 300 s, and a hang shows where it is |

None costs a real venue anything.
