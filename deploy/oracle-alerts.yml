# Prometheus alert rules for `tidewater oracle`. Scrape each oracle's `metrics` address, in a job named tidewater-oracle.
# `promtool test rules oracle-alerts.test.yml` tests them. alerts.yml has the venue's own view of its oracles.
groups:
  - name: tidewater-oracle
    interval: 5s
    rules:
      - alert: FeederDown
        expr: up{job="tidewater-oracle"} == 0
        for: 10s
        labels: { severity: page }
        annotations:
          summary: "The oracle at {{ $labels.instance }} does not answer."

      - alert: FeederSilent
        expr: tidewater_feeder_silent_seconds > 10
        labels: { severity: page }
        annotations:
          summary: "The venue has taken no prices from {{ $labels.instance }} for {{ $value | humanizeDuration }}. Its log says why."

      # A market goes stale after 30 s. `for` would begin again whenever the reason changed.
      - alert: FeederLeavesMarketOut
        expr: max by (instance, market) (tidewater_feeder_left_out{reason!="not_listed"})
        for: 10s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} sends no price for {{ $labels.market }}. `tidewater oracle --check` shows its sources."

      - alert: FeederMarketNotListed
        expr: tidewater_feeder_left_out{reason="not_listed"}
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The file of {{ $labels.instance }} names {{ $labels.market }}, which the venue does not list."

      - alert: FeederIgnoresSource
        expr: count by (instance, source) (tidewater_feeder_source_ignored)
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.source }} is failing, stale or far from the others in {{ $value }} markets of {{ $labels.instance }}."
