//! What each metric means. Names lack the prefix `tidewater_`, and a counter's `_total`.

const HELP: &str = "
admission_admitted           Copies from this gateway that ran, by list price
admission_admitted_per_s     Cost admitted a second, over the whole venue
admission_capacity_per_s     The cost a second that the venue now admits at most
admission_ceiling_per_s      The most that the operator allows it to
admission_level_per_s        A holder's share of a class, at weight 1
admission_limited            1 while a class is overloaded, and holders are held to their shares
admission_offered_per_s      Cost offered a second, over the whole venue
admission_throttled          Copies that this gateway, a worker or the engine throttled, by list price
admission_unlisted_holders   Holders throttled in the last second beyond those that /status lists
anchor                       The index of the newest anchor executed
archive_backlog_bytes        Blocks held in memory by the archive's writer
archive_cache_bytes          The size of the cache of what was read from the object store
archive_damage_found         Archive files that failed their checksum
archive_damaged_pieces       Damaged archive files that await repair
archive_deferred_blocks      Blocks whose records were left to be rebuilt later, because of load
archive_fetched_pieces       Archive files fetched from a peer or the store
archive_awaits_input         1 while the archive lacks input that another node may have
archive_fetching             1 while the archive lacks anything old that may yet be fetched or made again
archive_gaps                 Ranges of blocks that the archive lacks
archive_lag_seconds          The span of executed blocks that are not archived yet
archive_limit_bytes          The size beyond which this node deletes old blocks, if it started with `discard_beyond_mb`
archive_oldest_block         The number of the oldest block that the archive has
archive_queued_bytes         Blocks that the archivist's thread has yet to take from the executor
archive_replaced_snapshots   Damaged snapshots that were replaced by a peer's
archive_replayed_blocks      Blocks run again to rebuild their records
archive_spans_made           Spans of the object store that this node has made
archive_store_damage_found   Files in the object store that failed their checksum
archive_store_failed_deletes Bad files that the object store would not delete
archive_store_failing        1 while this node cannot make or read back the object store's next span
archive_store_lag_seconds    How far the copy in the object store trails the archive
archive_store_reads          Requests to the object store for readers of the past
archive_store_up             1 unless the last call to the object store failed
archive_store_wait_seconds   For how long the copying that is under way has waited for the object store
archive_stored_block         The number of the last block of the object store's spans
archive_whole_from_block     The number of the block from which the archive has every one
authorities_digest           A digest of the certificate authorities that this node trusts
issuer_digest                A digest of the authority that issued this node's certificate
links_to_review              Links whose certificates have yet to be checked against new authorities
cluster_file_digest          A digest of the cluster file that this node goes by
members_revision             The newest generation of any node in its cluster file
feed_source                  1 for each node from which a gateway or relay can get its feeds, until it restarts
needs_restart                1 if its cluster file has changed a setting that it reads only when it starts
public_certificate_expiry_seconds  The Unix time at which the gateway's public certificate expires
public_certificate_failing   1 while the gateway cannot use the files of its public certificate
authority_violations         Messages that a gateway had no right to send
build                        1, with the node's version, the newest rules that it can run, and the protocols that its links speak
cached_batch_bytes           Batches held in memory until their commit is executed
caught_up                    1 once this replica's votes count
clock_error_seconds          The difference between the venue's clock and the replicas' wall clocks
commit_idle_seconds          Time since the last commit
committed_height             The newest committed block
committed_index              The index of the newest committed anchor
consensus_message_bytes_max  The size of the largest vertex sent
consensus_message_bytes_p50  The median size of the vertices sent
datagram_early_bytes         Bytes that a datagram brought from another node before TCP did
datagram_sent_bytes          Bytes sent to other nodes over UDP: copies for links that lose packets, and probes
datagrams_blocked            1 for each distant peer that this node has dialled, and that does not answer over UDP
disk_free_bytes              Free space on the data volume
disk_low                     1 while free space is under the reserve
disk_sync_seconds            Time that each write to this node's log took, with its sync
duplicates                   Block entries that repeated a key, and did not run again
duplicates_filtered          Copies left out of a batch because another batch held their key
engine_rows                  Rows in the engine's tables
epoch                        The epoch, which a restore or a forced start raises
epoch_id                     Names the restore or forced start that planned the epoch, or is 0
epoch_planned                The epoch that the node's cluster file names
epoch_tag                    Tells two histories of one epoch apart, or is 0
executed                     Messages that the engine ran, rejections included
execution_backlog_seconds    How far this replica's executor trails its commits
feed_books                   Books that this gateway or relay keeps
feed_moves                   Moves to another source of feeds
feed_using                   1 for the relay, or at the root of a tree the executor, that feeds this node
fees_collected               Fees that have not been paid out, in the quote currency
gateway_connections          Open client connections
gateway_copies               Copies received from clients
gateway_goodbyes             Connections that the gateway closed with a reason
gateway_hedged               Cancels that were also sent to a second worker
gateway_latency_seconds      Time from a copy's arrival in its socket to its outcome
gateway_logins               Successful logins
gateway_lookups              Keys whose fate the gateway asked an executor for
gateway_moves                Failovers to another worker, executor or follower
gateway_patience_seconds     How long the gateway waits for a block before it answers unavailable
gateway_pending_copies       Copies that await a verdict
gateway_pending_queries      Queries that await an answer
gateway_resent               Copies sent again because their worker was left
gateway_shed                 Copies throttled here, without asking a worker
gateway_slow                 1 while a worker in use finds this gateway slow, and does not wait for it
relay_streams                Gateways and relays that this relay sends blocks to
slow_gateway                 1 for each gateway that this worker finds slow
gateway_subscriptions        Open feed subscriptions
gateway_take_seconds         Time from a take's arrival in its socket to its outcome
gateway_using                1 for each worker, executor and follower in use
gateway_verdicts             Final replies to copies
gateway_wait_seconds         Time for which this worker's watermark has waited for a gateway that trailed
height                       The newest block executed, or at a gateway published
history_bytes                The archive's size on disk
index_lag_blocks             Blocks that the index by account has yet to cover
index_left_to_others         1 while another replica answers in place of this one's index
index_local_from_block       The number of the block from which the index by account is on this disk
index_whole_from_block       The number of the block from which the index by account has every one
insurance_fund               The insurance fund, in the quote currency
lag_anchors                  Committed anchors that are not executed yet
lag_blocks                   Blocks by which this follower trails its upstream
lane_lag_seconds             The age of this worker's oldest cancel batch that is not committed
lanes_healthy                1 while this worker's batches are committed in time
late_gateways                Gateways whose watermarks this worker no longer waits for
late_lanes                   Workers whose watermarks the seal no longer waits for
leading                      1 while this replica leads
late_worker                  1 for each worker whose watermarks the seal no longer waits for
link_duplicate_packets       Packets sent again to a peer that turned out to have them already
link_packets                 Packets of data sent to a peer over TCP, since the link came up
link_queue_bytes             Bytes for a peer that have not been sent yet
link_resent_packets          Packets sent again to a peer. Less the duplicates, they are those that were lost
link_round_trip_seconds      The round trip to a peer, as TCP has lately measured it
link_sent_bytes              Bytes sent to other nodes
linked                       1 while a primary or a worker has a link to its like in that replica
links                        Peers with a link up
links_without_bbr            Links to other machines that slow down for every lost packet, since the kernel has no BBR
liquidations                 Turns in which an account was liquidated, since this node loaded its state
live_replicas                Replicas heard lately, this one included
log_bytes                    The size of this node's log on disk
log_dropped_lines            Lines of the log that standard error did not take in time
log_whole                    0 if this node started with an empty or damaged log, until it has caught up
loop_busy_seconds            Time for which the node's thread has worked
loop_cpu_seconds             CPU time that the node's thread has used
loop_stalled_seconds         Time for which the node's thread should have run and did not, in stretches of over 30 ms
loop_long_turns              Times that it worked for over 2 ms without looking at its sockets
loop_turns                   Turns of its event loop
mark_jumps                   Times that a mark has moved at once by over its maintenance rate
mark_ticks                   A market's mark price, in ticks
markets_halted               Markets that the operator has halted
markets_open                 Markets that are not halted, and have a fresh price
markets_reduce_only          Those of the open markets that take only closing orders
markets_stale                Markets that are not halted, and lack a fresh price
heavy_queue_bytes            Heavy senders' batches that wait at this worker for its links or the disks
heavy_queue_wait_seconds     Time for which some have waited: for certificates, or for room in sockets or at its port
memory_untouched_bytes       How much of its reserve of memory the process has yet to touch
missing_batches              Committed batches that this worker has yet to fetch
negative_equity_accounts     Accounts that owe more than they hold
oldest_anchor                The index of the oldest anchor in the log
pace_seconds                 The time between anchors, and between batches, that this replica keeps to. Narrow links lengthen it
open_interest                The value of all long positions at their mark prices, in the quote currency
oracle_far_markets           Open markets in which an oracle's price is far from the median
oracle_silent_markets        Open markets that an oracle has not priced for 5 s
oracle_slips                 Times that an oracle has taken back a far price
oracles_counted              Oracles that count towards a majority, as each does from its first price
outvoted                     The block at which a replica's hash differed from the majority's, until it agrees again
members_digest               A hash of the nodes, generations and private gateways in its cluster file
readmits_with_three          1 while so many are struck that three replicas can readmit a fourth
shards_dealt                 How many shards holders are dealt to
shards_needed                How many shards have holders, or batches that snapshots do not cover yet
shards_wanted                How many shards the cluster file asks for
struck                       1 for a lost replica whose votes no longer count, until it has rejoined
worker_up                    1 if the primary has heard its worker of that shard in the last second
peers_with_other_settings    Linked peers whose cluster file has other settings
process_cpu_seconds          CPU time that the process has used
process_resident_memory_bytes  The process's resident memory
queries                      Queries answered
read_confirmations           Rounds in which a quorum was asked to confirm the waiting reads
ready                        1 if the node is caught up and serving
refused_by_engine            Copies that this worker passed on, and the engine then throttled
refused_links                Greetings refused from replaced, removed or duplicate nodes
replayed                     1 once this replica has run again all that was committed before it started
resting_orders               Orders on the books
rules                        The version of the rules under which blocks run
rules_prepared               The newest rules to which this executor could change without a long pause
rules_required               The rules that every node must be able to run. `tidewater finalize` raises it
seal_wait_seconds            The total age of the blocks whose seal waited last for this worker, as each wait ended
seal_waits                   Blocks whose seal waited last for this worker's watermark, in this leader's term
serving                      1 while this node is caught up, and answers gateways
snapshot_bytes               The size of the newest snapshot
snapshot_height              The block of the newest snapshot
source_changes               Times that the executor turned to another worker for batches
stage_seconds                Time that messages spent in each stage of their way. The means of all stages add up to the latency
stall_seconds                The longest recent time for which this primary's thread did not run
taking_traders               1 while this gateway for traders is ready
term                         The highest term that this replica has promised
thread_cpu_seconds           CPU time that the process's running threads of each name have used
trading_disks_full           1 while nearly full disks allow only cancels
trading_reopening            1 while orders may rest, and none trades
trading_stopped              1 while the operator has stopped trading, or has yet to confirm the clock
trading_unconfirmed_clock    1 while only cancels run, until the operator confirms a leap of the clock
turn_lateness_seconds        How late this worker's turns run, for want of CPU
unindexed_batches            Peers' heavy batches that the duplicate filter has had no need to read
wall_clock_seconds           The host's clock, as Unix time
venue_time_seconds           The venue's clock at the newest commit, as Unix time
vertices                     Vertices that this primary has sent
";

/// Empty for a metric that the table lacks.
pub(super) fn of(name: &str) -> &'static str {
    let name = name.trim_start_matches("tidewater_");
    let mut rows = HELP.lines().filter_map(|row| row.split_once(' '));
    rows.find(|&(listed, _)| listed == name).map_or("", |(_, help)| help.trim())
}
