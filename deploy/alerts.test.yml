# Each alert stays quiet at first and then fires, at Prometheus's default of one scrape a minute.
# OrdersCannotRun is tested together with `tidewater status`, in crates/roles/monitor.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - { series: 'tidewater_committed_height{node="primary-0"}', values: 0+600x10 6000x10 }
    promql_expr_test:
      - { eval_time: 10m, expr: 'count(ALERTS{alertname="NoBlocks", alertstate="firing"})' }
      - { eval_time: 13m, expr: 'count(ALERTS{alertname="NoBlocks", alertstate="firing"})', exp_samples: [value: 1] }
  # The last is a stray, in epoch 10.
  - interval: 1m
    input_series:
      - { series: 'tidewater_committed_height{node="primary-0"}', values: 0+600x10 6000x10 }
      - { series: 'tidewater_committed_height{node="primary-1"}', values: 0+600x10 6000x10 }
      - { series: 'tidewater_committed_height{node="primary-6"}', values: 10000000000137x21 }
    promql_expr_test:
      - { eval_time: 10m, expr: 'count(ALERTS{alertname="NoBlocks", alertstate="firing"})' }
      - { eval_time: 10m, expr: 'sum(tidewater:blocks_per_second)', exp_samples: [value: 10] }
      - { eval_time: 13m, expr: 'count(ALERTS{alertname="NoBlocks", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_serving{node="executor-0"}', values: 1x60 }
      - { series: 'tidewater_markets_stale{node="executor-0"}', values: 0x5 3x10 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertname="StaleOracle", alertstate="firing"})' }
      - { eval_time: 8m, expr: 'count(ALERTS{alertname="StaleOracle", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_insurance_fund{node="executor-0"}', values: 1000x5 900x5 700x5 }
    promql_expr_test:
      - { eval_time: 10m, expr: 'count(ALERTS{alertname="InsuranceFundFalling", alertstate="firing"})' }
      - { eval_time: 13m, expr: 'count(ALERTS{alertname="InsuranceFundFalling", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_serving{node="executor-0"}', values: 1x60 }
      - { series: 'tidewater_insurance_fund{node="executor-0"}', values: 5x5 0x20 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertname="InsuranceFundEmpty", alertstate="firing"})' }
      - { eval_time: 17m, expr: 'count(ALERTS{alertname="InsuranceFundEmpty", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_serving{node="executor-0"}', values: 1x60 }
      - { series: 'tidewater_negative_equity_accounts{node="executor-0"}', values: 0x3 1 0x3 2x5 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertname="NegativeEquity", alertstate="firing"})' }
      - { eval_time: 11m, expr: 'count(ALERTS{alertname="NegativeEquity", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_gateway_latency_seconds_bucket{class="cancel",le="0.05"}', values: 0+100x10 1090+90x10 }
      - { series: 'tidewater_gateway_latency_seconds_bucket{class="cancel",le="1"}', values: 0+100x21 }
      - { series: 'tidewater_gateway_latency_seconds_bucket{class="cancel",le="+Inf"}', values: 0+100x21 }
    promql_expr_test:
      - { eval_time: 10m, expr: 'count(ALERTS{alertname="SlowCancels", alertstate="firing"})' }
      - { eval_time: 15m, expr: 'count(ALERTS{alertname="SlowCancels", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_admission_throttled_total{class="make"}', values: 0x2 9x20 10+10x20 }
    promql_expr_test:
      - { eval_time: 20m, expr: 'count(ALERTS{alertname="LongOverload", alertstate="firing"})' }
      - { eval_time: 42m, expr: 'count(ALERTS{alertname="LongOverload", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_serving{node="executor-0"}', values: 1x5 0x5 }
      - { series: 'tidewater_serving{node="executor-1"}', values: 1x10 }
      - { series: 'tidewater_serving{node="executor-2"}', values: 1x10 }
      - { series: 'tidewater_serving{node="executor-3"}', values: 1x10 }
      - { series: 'tidewater_serving{node="executor-4"}', values: 1x10 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertname="QuorumAtRisk", alertstate="firing"})' }
      - { eval_time: 8m, expr: 'count(ALERTS{alertname="QuorumAtRisk", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_serving{node="executor-0"}', values: 7x10 }
      - { series: 'tidewater_worker_up{shard="0"}', values: 7x10 }
      - { series: 'tidewater_worker_up{shard="1"}', values: 5x5 4x5 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertname="QuorumAtRisk", alertstate="firing"})' }
      - { eval_time: 8m, expr: 'count(ALERTS{alertname="QuorumAtRisk", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'up{job="tidewater"}', values: 1x5 0x5 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertname="NodeDown", alertstate="firing"})' }
      - { eval_time: 8m, expr: 'count(ALERTS{alertname="NodeDown", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_ready{node="executor-0"}', values: 1x3 0 1 0x5 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertname="NodeNotReady", alertstate="firing"})' }
      - { eval_time: 9m, expr: 'count(ALERTS{alertname="NodeNotReady", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_execution_backlog_seconds{node="executor-0"}', values: 0x5 1x5 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertname="ExecutionBehind", alertstate="firing"})' }
      - { eval_time: 8m, expr: 'count(ALERTS{alertname="ExecutionBehind", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_loop_busy_seconds_total{node="executor-0"}', values: 0+30x10 355+55x15 }
    promql_expr_test:
      - { eval_time: 10m, expr: 'count(ALERTS{alertname="ThreadSaturated", alertstate="firing"})' }
      - { eval_time: 22m, expr: 'count(ALERTS{alertname="ThreadSaturated", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_authority_violations_total{node="executor-0"}', values: 0x5 1x5 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertname="GatewayExceededAuthority", alertstate="firing"})' }
      - { eval_time: 7m, expr: 'count(ALERTS{alertname="GatewayExceededAuthority", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_refused_links_total{node="executor-0"}', values: 0x2 1x15 2+9x15 }
    promql_expr_test:
      - { eval_time: 15m, expr: 'count(ALERTS{alertname="LinksRefused", alertstate="firing"})' }
      - { eval_time: 32m, expr: 'count(ALERTS{alertname="LinksRefused", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_peers_with_other_settings{node="executor-0"}', values: 1x40 }
    promql_expr_test:
      - { eval_time: 20m, expr: 'count(ALERTS{alertname="ClusterFilesDiffer", alertstate="firing"})' }
      - { eval_time: 31m, expr: 'count(ALERTS{alertname="ClusterFilesDiffer", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_members_digest{node="executor-0"}', values: 7x40 8x40 }
      - { series: 'tidewater_members_digest{node="follower-0"}', values: 7x80 }
    promql_expr_test:
      - { eval_time: 40m, expr: 'count(ALERTS{alertname="ClusterFilesDiffer", alertstate="firing"})' }
      - { eval_time: 75m, expr: 'count(ALERTS{alertname="ClusterFilesDiffer", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_taking_traders', values: 1x12 }
      - { series: 'tidewater_venue_time_seconds{node="primary-0"}', values: 0+60x5 400+60x6 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertname="VenueClockWrong", alertstate="firing"})' }
      - { eval_time: 9m, expr: 'count(ALERTS{alertname="VenueClockWrong", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_clock_error_seconds{node="executor-0"}', values: 0x5 -3x10 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertname="HostClockWrong", alertstate="firing"})' }
      - { eval_time: 12m, expr: 'count(ALERTS{alertname="HostClockWrong", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_disk_low{node="executor-0"}', values: 0x5 1x5 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertname="DiskLow", alertstate="firing"})' }
      - { eval_time: 6m, expr: 'count(ALERTS{alertname="DiskLow", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_disk_free_bytes{node="executor-0"}', values: 100000x40 99000-1000x80 }
    promql_expr_test:
      - { eval_time: 40m, expr: 'count(ALERTS{alertname="DiskFilling", alertstate="firing"})' }
      - { eval_time: 100m, expr: 'count(ALERTS{alertname="DiskFilling", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_public_certificate_failing{node="gateway-0"}', values: 0x5 1x10 }
      - { series: 'tidewater_public_certificate_expiry_seconds{node="gateway-1"}', values: 605100x15 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertname="PublicCertificateFailing", alertstate="firing"})' }
      - { eval_time: 12m, expr: 'count(ALERTS{alertname="PublicCertificateFailing", alertstate="firing"})', exp_samples: [value: 2] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_archive_lag_seconds{node="executor-0"}', values: 10x5 60+60x10 }
    promql_expr_test:
      - { eval_time: 6m, expr: 'count(ALERTS{alertname="ArchiveBehind", alertstate="firing"})' }
      - { eval_time: 11m, expr: 'count(ALERTS{alertname="ArchiveBehind", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_archive_store_up{node="executor-0"}', values: 1x5 0x10 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertname="ArchiveStoreFailing", alertstate="firing"})' }
      - { eval_time: 12m, expr: 'count(ALERTS{alertname="ArchiveStoreFailing", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_archive_gaps{node="executor-0"}', values: 1x20 }
    promql_expr_test:
      - { eval_time: 10m, expr: 'count(ALERTS{alertname="ArchiveHasGaps", alertstate="firing"})' }
      - { eval_time: 16m, expr: 'count(ALERTS{alertname="ArchiveHasGaps", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_archive_damage_found_total{node="executor-0"}', values: 0x5 1x5 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertname="ArchiveDamaged", alertstate="firing"})' }
      - { eval_time: 7m, expr: 'count(ALERTS{alertname="ArchiveDamaged", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_archive_store_failed_deletes_total{node="executor-0"}', values: 0x5 1x5 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertname="ArchiveStoreDamaged", alertstate="firing"})' }
      - { eval_time: 7m, expr: 'count(ALERTS{alertname="ArchiveStoreDamaged", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_index_lag_blocks{node="executor-0"}', values: 9000x20 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertname="IndexBehind", alertstate="firing"})' }
      - { eval_time: 11m, expr: 'count(ALERTS{alertname="IndexBehind", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_outvoted{node="primary-0", replica="5"}', values: _x5 48x5 }
    promql_expr_test:
      - { eval_time: 3m, expr: 'count(ALERTS{alertname="ReplicaOutvoted", alertstate="firing"})' }
      - { eval_time: 6m, expr: 'count(ALERTS{alertname="ReplicaOutvoted", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_gateway_take_seconds_bucket{le="0.1"}', values: 0+98x10 1030+50x10 }
      - { series: 'tidewater_gateway_take_seconds_bucket{le="0.25"}', values: 0+100x21 }
      - { series: 'tidewater_gateway_take_seconds_bucket{le="+Inf"}', values: 0+100x21 }
    promql_expr_test:
      - { eval_time: 10m, expr: 'count(ALERTS{alertname="SlowTakes", alertstate="firing"})' }
      - { eval_time: 16m, expr: 'count(ALERTS{alertname="SlowTakes", alertstate="firing"})', exp_samples: [value: 1] }
  # Busy, then idle, and then busy at 18 blocks a second.
  - interval: 1m
    input_series:
      - { series: 'tidewater_committed_height{node="primary-0"}', values: 0+2400x10 24600+600x9 31080+1080x10 }
      - { series: 'tidewater_gateway_copies_total{node="gateway-0"}', values: 0+60000x10 600000x9 660000+60000x10 }
    promql_expr_test:
      - { eval_time: 10m, expr: 'count(ALERTS{alertname="SlowBlocks", alertstate="firing"})' }
      - { eval_time: 13m, expr: 'count(ALERTS{alertname="SlowBlocks", alertstate="firing"})' }
      - { eval_time: 20m, expr: 'count(ALERTS{alertname="SlowBlocks", alertstate="firing"})' }
      - { eval_time: 25m, expr: 'count(ALERTS{alertname="SlowBlocks", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 10s
    input_series:
      - { series: 'tidewater_serving{node="executor-0"}', values: 1x40 }
      - { series: 'tidewater_oracle_silent_markets{node="executor-0",oracle="1"}', values: 0 3 0x38 }
      - { series: 'tidewater_oracle_silent_markets{node="executor-0",oracle="7"}', values: 0x10 3x30 }
      - { series: 'tidewater_oracle_far_markets{node="executor-0",oracle="8"}', values: 0x10 1x30 }
    promql_expr_test:
      - { eval_time: 1m, expr: 'ALERTS{alertname=~"Oracle.*", alertstate="firing"}' }
      - eval_time: 5m
        expr: 'count by (alertname, oracle) (ALERTS{alertname=~"Oracle.*", alertstate="firing"})'
        exp_samples:
          - { labels: '{alertname="OracleSilent", oracle="7"}', value: 1 }
          - { labels: '{alertname="OracleDisagrees", oracle="8"}', value: 1 }
  # Wrong prices between two scrapes, and old ones that a replica counts as it catches up.
  - interval: 1m
    input_series:
      - { series: 'tidewater_serving{node="executor-0"}', values: 1x20 }
      - { series: 'tidewater_serving{node="executor-1"}', values: 0x4 1x15 }
      - { series: 'tidewater_oracle_slips_total{node="executor-0",oracle="1"}', values: 3x10 4x5 }
      - { series: 'tidewater_oracle_slips_total{node="executor-1",oracle="1"}', values: 0x4 3x5 4x5 }
      - { series: 'tidewater_mark_jumps_total{node="executor-0",market="A"}', values: 1x10 3x5 }
      - { series: 'tidewater_mark_jumps_total{node="executor-1",market="A"}', values: 0x4 1x5 3x5 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'ALERTS{alertname=~"OracleSlipped|MarkOutranMargin"}' }
      - eval_time: 11m
        expr: 'count(ALERTS{alertname=~"OracleSlipped|MarkOutranMargin", alertstate="firing"})'
        exp_samples: [value: 2]
  # A drift, a replica that catches up, and then a fall of 11%.
  - interval: 1m
    input_series:
      - { series: 'tidewater_serving{node="executor-0"}', values: 1x20 }
      - { series: 'tidewater_serving{node="executor-1"}', values: 0x4 1x15 }
      - { series: 'tidewater_mark_ticks{node="executor-0",market="A"}', values: 1000+10x10 980x5 }
      - { series: 'tidewater_mark_ticks{node="executor-1",market="A"}', values: 500x4 1050+10x5 980x5 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertname="MarkJumped", alertstate="firing"})' }
      - { eval_time: 10m, expr: 'count(ALERTS{alertname="MarkJumped", alertstate="firing"})' }
      - { eval_time: 11m, expr: 'count(ALERTS{alertname="MarkJumped", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_gateway_slow{node="gateway-3"}', values: 0x5 1x5 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertname="SlowGateway", alertstate="firing"})' }
      - { eval_time: 8m, expr: 'count(ALERTS{alertname="SlowGateway", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_loop_stalled_seconds_total{node="gateway-0"}', values: 0+1x10 20+10x10 }
    promql_expr_test:
      - { eval_time: 10m, expr: 'count(ALERTS{alertname="NodeStalls", alertstate="firing"})' }
      - { eval_time: 19m, expr: 'count(ALERTS{alertname="NodeStalls", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_disk_sync_seconds_sum{node="worker-0-0"}', values: 0+1x10 25+15x10 }
      - { series: 'tidewater_disk_sync_seconds_count{node="worker-0-0"}', values: 0+1000x21 }
    promql_expr_test:
      - { eval_time: 10m, expr: 'count(ALERTS{alertname="SlowDisk", alertstate="firing"})' }
      - { eval_time: 19m, expr: 'count(ALERTS{alertname="SlowDisk", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_link_packets_total{node="primary-0", peer="primary-1"}', values: 0+10000x21 }
      - { series: 'tidewater_link_resent_packets_total{node="primary-0", peer="primary-1"}', values: 0+100x10 1200+200x10 }
      - { series: 'tidewater_link_duplicate_packets_total{node="primary-0", peer="primary-1"}', values: 0+99x21 }
    promql_expr_test:
      - { eval_time: 10m, expr: 'count(ALERTS{alertname="LossyLink", alertstate="firing"})' }
      - { eval_time: 19m, expr: 'count(ALERTS{alertname="LossyLink", alertstate="firing"})', exp_samples: [value: 1] }
