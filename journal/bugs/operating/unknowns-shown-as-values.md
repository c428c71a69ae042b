# The page, `status`, `markets` and `trace` gave small wrong answers

**Found by** a model that watched the page in a browser through faults.

| how it showed | cause | fix |
|---|---|---|
| With no node answering, the load was 0 and every class open | A sum of nothing is 0 | Each figure is optional, from the sample to the page. A rate also needs two samples, at most 10 s apart |
| A restarting replica made it "6 of 7 hashes agree" | It counted the replicas that were up | It counts the hashes that were compared |
| Without a shard's workers, "0 replicas serve" while all seven ran | The symptom was looked at before the cause | The shard comes first, as in the alert |
| A delisted market was "halted" | One flag stood for both | `delisted`, in JSON and on the command line |
| `trace` counted a throttled copy twice | A worker on trial, or a spare, counted its refusal too | Only the first worker that gets a copy shows it |

**Delisting.** 0.3.0's binary clients refuse a longer ticker, so JSON asks with new variants. The JSON API could instead have
joined each halted ticker with `Risk`. But a feed would then depend on a query for as long as any market was halted, and would
miss the delisting of a market that was halted already.

**Throttles.** Only the gateway knows what the client was told, but moving the record there is a larger change than this bug
deserves. So the count is of the copies that their first worker refused. One that only a second refused
[still shows as a throttle](trace-denies-a-throttle.md).

**Tests.** `the_page_says_whether_orders_can_run…`, `a_shard_without_a_quorum_is_named…`,
`the_operator_stops_reopens_changes_and_delists…` and `a_copy_that_two_workers_refuse_is_shown_once`.
