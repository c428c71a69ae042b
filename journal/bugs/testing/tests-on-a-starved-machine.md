# Nine tests failed a right venue on a starved machine

**Found by** two runs of all the tests of real processes, at loads of up to 480 and 565 on 32 cores. They took 2.5 times as long as the one before.

| test | how it showed | cause | fix |
|---|---|---|---|
| `one_gateway_serves_2500_websockets_at_once` | A handshake was reset | A gateway that is behind closes a caller after a second (inferred) | That second follows `--outage-ms` too |
| `costly_messages_are_throttled_by_their_cost…` | No throttle in 120 s | Not known | **None.** The guess was that the flood slows with its answers. One that kept its rate failed in the same way, and was taken back |
| `a_store_with_damaged_or_lost_files_gives_a_backup…` | Its set-up lacked the last block's records | They are written after their input, and a backup needs only that | It backs up until it has them |
| `its_sdk_and_ccxt_trade_unmodified` | "A test hangs" | The limit of 600 s was on all of its tests together. Its twin took 569 s, in place of 127 | Each has 300 s, and a hang shows where it is |
| `no_read_of_discarded_blocks_passes_for_whole`, `the_past_is_read_from_the_store…` | A wait ran out | It is for hundreds of blocks, which take a minute even when idle | It allows the 1,200 blocks of two idle minutes |
| The audit | `verify` missed a block | A replica was still fetching old ones, and had two to go | It waits until none is |
| `senders_turn_from_a_deaf_gateway…` | A key was sent three times | Its second gateway stalled too (inferred) | A third copy must come within 1 s of such a stall, of over 250 ms, in the record |
| `every_key_and_event_does_what_it_says` | No mass quote rested whole | In long blocks, cancel-alls and revocations overtake them (inferred) | If some kind never happened, a second run spreads the messages over ten times as long. Both are judged in full |

None costs a real venue anything.

At a load of 750 to 870, venues answered nothing for seconds on end. `the_operator_changes_weights_budgets_and_capacity_under_load` then had no
steady second, and new disks took over two minutes to be indexed. Both tests are unchanged in that, and passed again at a load of 400.
