# Prometheus alert rules. Scrape /metrics at each node's admin address, in a job named tidewater.
groups:
  - name: tidewater
    rules:
      - alert: NoBlocks
        expr: max(delta(tidewater_committed_height[30s])) < 1
        labels: { severity: page }
        annotations:
          summary: No replica has committed a block for 30 s. `tidewater status` says what they wait for.

      - alert: QuorumAtRisk
        expr: (sum(tidewater_serving{node=~"executor-.*"}) or vector(0)) <= 4
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Only {{ $value }} replicas serve, and the venue needs four."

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

      - alert: ExecutionBehind
        expr: quantile(0.5, tidewater_execution_backlog_seconds) > 0.1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Execution trails commits on most replicas. Lower the capacity.

      - alert: SlowCancels
        expr: >
          histogram_quantile(0.99,
            sum by (le) (rate(tidewater_gateway_latency_seconds_bucket{class="cancel"}[1m]))) > 0.1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: More than 1% of cancels take over 100 ms.

      - alert: LongOverload
        expr: sum by (class) (rate(tidewater_admission_throttled_total[1m])) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The {{ $labels.class }} class has been throttling for 10 minutes."

      - alert: ThreadSaturated
        expr: rate(tidewater_loop_busy_seconds_total[1m]) > 0.8
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} has no room left for a burst."
