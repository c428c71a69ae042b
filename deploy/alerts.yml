# Prometheus alert rules. Scrape /metrics at each node's admin address, in a job named tidewater. With
# `scrape_interval: 2s`, OrdersCannotRun fires within 10 s: route it with `group_wait: 0s`. Every alert also
# works at one scrape a minute. `promtool test rules alerts.test.yml` tests them.
#
# Each tidewater:obstacle is one reason why an order cannot run. The lowest is the one that
# `tidewater status` and the operator's page give.
groups:
  - name: tidewater-orders
    interval: 2s
    rules:
      # By its primary's word. If that is not scraped, by the others' links to both.
      - record: tidewater:worker_runs
        expr: >
          max by (shard, replica) (label_replace(tidewater_worker_up, "replica", "$1", "node", "primary-(.*)"))
          or (max by (shard, replica) (label_replace(tidewater_linked{node=~"worker-.*"}, "shard", "$1", "node", ".*-(.*)"))
          and on (replica) tidewater_linked{node=~"primary-.*"} == 1)

      - record: tidewater:obstacle
        labels: { cause: no_quorum }
        expr: >
          (vector(1) unless on () tidewater_taking_traders == 1
          unless on () (sum(tidewater_serving{node=~"executor-.*"}) >= 4 and sum(tidewater_ready{node=~"primary-.*"}) >= 4))
          or (vector(1) and on () (sum by (shard) (tidewater:worker_runs) < 4 and count by (shard) (tidewater_worker_up) >= 4))

      - record: tidewater:obstacle
        labels: { cause: no_gateway }
        expr: vector(2) unless on () tidewater_taking_traders == 1

      - record: tidewater:obstacle
        labels: { cause: disks_full }
        expr: vector(3) and on () max(tidewater_trading_disks_full and on (node) tidewater_serving == 1) == 1

      - record: tidewater:obstacle
        labels: { cause: unconfirmed_clock }
        expr: vector(4) and on () max(tidewater_trading_unconfirmed_clock and on (node) tidewater_serving == 1) == 1

      - record: tidewater:obstacle
        labels: { cause: stopped }
        expr: vector(5) and on () max(tidewater_trading_stopped and on (node) tidewater_serving == 1) == 1

      - record: tidewater:obstacle
        labels: { cause: stale_oracle }
        expr: >
          vector(6) and on () max(tidewater_markets_open and on (node) tidewater_serving == 1) == 0
          and on () max(tidewater_markets_stale and on (node) tidewater_serving == 1) > 0

      - record: tidewater:obstacle
        labels: { cause: no_market }
        expr: vector(7) and on () max(tidewater_markets_open and on (node) tidewater_serving == 1) == 0

      - record: tidewater:obstacle
        labels: { cause: reopening }
        expr: vector(8) and on () max(tidewater_trading_reopening and on (node) tidewater_serving == 1) == 1

      # `for` would begin again whenever the cause changed.
      - alert: OrdersCannotRun
        expr: >
          bottomk(1, tidewater:obstacle)
          and on () tidewater:obstacle offset 2s and on () tidewater:obstacle offset 3s
        labels: { severity: page }
        annotations:
          summary: "Orders cannot run: {{ $labels.cause }}. `tidewater status` says more."

  - name: tidewater-trading
    interval: 10s
    rules:
      # The highest may be that of a stray machine, from a restore that was given up.
      - alert: NoBlocks
        expr: quantile(0.5, tidewater_committed_height) <= quantile(0.5, tidewater_committed_height offset 2m)
        labels: { severity: page }
        annotations:
          summary: No replica has committed a block for 2 minutes. `tidewater status` says what they wait for.

      - alert: StaleOracle
        expr: max(tidewater_markets_stale and on (node) tidewater_serving == 1) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} markets have a stale price, and take cancels only."

      - alert: OracleSilent
        expr: max by (oracle) (tidewater_oracle_silent_markets and on (node) tidewater_serving == 1) > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Oracle {{ $labels.oracle }} sends no price for {{ $value }} markets."

      - alert: OracleDisagrees
        expr: max by (oracle) (tidewater_oracle_far_markets and on (node) tidewater_serving == 1) > 0
        for: 10s
        labels: { severity: page }
        annotations:
          summary: "Oracle {{ $labels.oracle }} is far from the others in {{ $value }} markets."

      - alert: OracleSlipped
        expr: max by (oracle) (increase(tidewater_oracle_slips_total[5m]) and on (node) min_over_time(tidewater_serving[5m]) == 1) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Oracle {{ $labels.oracle }} has sent a far price, and taken it back. Check its source."

      - alert: InsuranceFundFalling
        expr: max(tidewater_insurance_fund) < 0.8 * max(max_over_time(tidewater_insurance_fund[1h]))
        labels: { severity: page }
        annotations:
          summary: The insurance fund has lost over a fifth within an hour.

      - alert: InsuranceFundEmpty
        expr: max(tidewater_insurance_fund and on (node) tidewater_serving == 1) == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The insurance fund is empty, so any deficit falls on traders.

      - alert: NegativeEquity
        expr: max(tidewater_negative_equity_accounts and on (node) tidewater_serving == 1) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} accounts have negative equity."

      - alert: SlowCancels
        expr: >
          histogram_quantile(0.99,
            sum by (le) (rate(tidewater_gateway_latency_seconds_bucket{class="cancel"}[5m]))) > 0.1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: More than 1% of cancels take over 100 ms.

      - alert: SlowTakes
        expr: histogram_quantile(0.9, sum by (le) (rate(tidewater_gateway_take_seconds_bucket[5m]))) > 0.1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: More than 10% of takes wait over 100 ms for their outcome.

      - record: tidewater:blocks_per_second
        expr: quantile(0.5, tidewater_committed_height - tidewater_committed_height offset 1m) / 60

      # An idle venue makes fewer blocks by design.
      - alert: SlowBlocks
        expr: >
          tidewater:blocks_per_second < 0.75 * quantile_over_time(0.9, tidewater:blocks_per_second[1d])
          and on () sum(rate(tidewater_gateway_copies_total[2m])) > 200
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The venue is busy, and makes only {{ $value }} blocks a second: under three quarters of the usual."

      - alert: MarkJumped
        expr: >
          min by (market) (max_over_time(tidewater_mark_ticks[2m]) / min_over_time(tidewater_mark_ticks[2m])
            and on (node) min_over_time(tidewater_serving[2m]) == 1
            and on (node) tidewater_serving and on (node) tidewater_serving offset 2m) > 1.05
        labels: { severity: page }
        annotations:
          summary: "The mark of {{ $labels.market }} has moved by over 5% within 2 minutes. Check the oracle."

      - alert: MarkOutranMargin
        expr: max by (market) (increase(tidewater_mark_jumps_total[2m]) and on (node) min_over_time(tidewater_serving[2m]) == 1) > 0
        labels: { severity: page }
        annotations:
          summary: "The mark of {{ $labels.market }} has jumped far enough to bankrupt a sound account. Check the oracle."

      - alert: LongOverload
        expr: sum by (class) (rate(tidewater_admission_throttled_total[5m])) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The {{ $labels.class }} class has been throttling for 10 minutes."

  - name: tidewater-nodes
    rules:
      - alert: QuorumAtRisk
        expr: >
          (sum(tidewater_serving{node=~"executor-.*"}) or vector(0)) <= 4
          or min(sum by (shard) (tidewater_worker_up)) <= 4
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Only {{ $value }} replicas serve, or have a worker of some shard. The venue needs four."

      - alert: NodeDown
        expr: up{job="tidewater"} == 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer. If it stopped itself, its last log line says why."

      - alert: NodeNotReady
        expr: tidewater_ready == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} is not ready. Its /ready endpoint says what it waits for."

      - alert: SlowGateway
        expr: tidewater_gateway_slow == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} is slow. Blocks do not wait for it, and it sends its clients elsewhere."

      - alert: ExecutionBehind
        expr: quantile(0.5, tidewater_execution_backlog_seconds) > 0.1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Execution trails commits on most replicas. Lower the capacity.

      - alert: ThreadSaturated
        expr: rate(tidewater_loop_busy_seconds_total[5m]) > 0.8
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} has no room left for a burst."

      - alert: NodeStalls
        expr: rate(tidewater_loop_stalled_seconds_total[2m]) > 0.04
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} keeps standing still. Its host may be short of CPU or memory."

      - alert: SlowDisk
        expr: rate(tidewater_disk_sync_seconds_sum[2m]) / rate(tidewater_disk_sync_seconds_count[2m]) > 0.005
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The syncs of {{ $labels.node }} take {{ $value | humanizeDuration }} on average."

      - alert: LossyLink
        expr: >
          max by (node) ((rate(tidewater_link_resent_packets_total[2m]) - rate(tidewater_link_duplicate_packets_total[2m]))
            / (rate(tidewater_link_packets_total[2m]) > 5)) > 0.005
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "A link of {{ $labels.node }} loses {{ $value | humanizePercentage }} of its packets. `tidewater status` names it."

      - alert: GatewayExceededAuthority
        expr: sum(increase(tidewater_authority_violations_total[10m])) > 0
        labels: { severity: page }
        annotations:
          summary: A gateway's key may be stolen. The replicas' logs name it.

      - alert: LinksRefused
        expr: increase(tidewater_refused_links_total[5m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} keeps refusing a node that was removed or replaced, or runs twice."

      - alert: ClusterFilesDiffer
        expr: >
          max(tidewater_peers_with_other_settings) > 0
          or count(count_values("digest", tidewater_members_digest)) > 1
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: The nodes' cluster files differ.

      - alert: VenueClockWrong
        expr: >
          abs(max(tidewater_venue_time_seconds - timestamp(tidewater_venue_time_seconds))) > 5
          and on () tidewater_taking_traders == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The venue's clock is {{ $value }} s from Prometheus's."

      - alert: HostClockWrong
        expr: abs(tidewater_clock_error_seconds) > 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The clock of {{ $labels.node }} is {{ $value }} s from the venue's."

  - name: tidewater-storage
    rules:
      - alert: DiskLow
        expr: tidewater_disk_low == 1
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.node }} is nearly full."

      - alert: DiskFilling
        expr: predict_linear(tidewater_disk_free_bytes[1h], 24 * 3600) < 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.node }} will be full within a day."

      - alert: PublicCertificateFailing
        expr: tidewater_public_certificate_failing == 1 or tidewater_public_certificate_expiry_seconds - time() < 7 * 86400
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} cannot use its new public certificate, or the one that it shows has under a week left."

      - alert: ArchiveBehind
        expr: tidewater_archive_lag_seconds > 120
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.node }} has not archived its blocks for {{ $value }} s."

      - alert: ArchiveStoreFailing
        expr: >
          tidewater_archive_store_up == 0 or tidewater_archive_store_lag_seconds > 300
          or tidewater_archive_store_failing == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} is not getting its archive to the store, so it waits on its disk."

      - alert: ArchiveStoreDamaged
        expr: >-
          increase(tidewater_archive_store_damage_found_total[1h]) > 0
          or increase(tidewater_archive_store_failed_deletes_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} has found a bad file in the store. Its log says if that could not be deleted."

      - alert: ArchiveHasGaps
        expr: tidewater_archive_gaps > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} lacks blocks, and has found no copy of them."

      - alert: ArchiveDamaged
        expr: tidewater_archive_damaged_pieces > 0 or increase(tidewater_archive_damage_found_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} has found damage in its archive. Its disk may be failing."

      - alert: IndexBehind
        expr: tidewater_index_lag_blocks > 5000 unless tidewater_index_left_to_others == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Accounts' histories at {{ $labels.node }} are {{ $value }} blocks behind."

      - alert: ReplicaOutvoted
        expr: min by (replica) (tidewater_outvoted) > 0
        labels: { severity: page }
        annotations:
          summary: "Replica {{ $labels.replica }} computed another state than the others at block {{ $value }}."
