# Each alert stays quiet at first and then fires.
rule_files: [oracle-alerts.yml]
evaluation_interval: 5s
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="tidewater-oracle"}', values: 1x5 0x5 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertstate="firing"})' }
      - { eval_time: 7m, expr: 'count(ALERTS{alertname="FeederDown", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_feeder_silent_seconds', values: 0.2x5 40+60x5 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertstate="firing"})' }
      - { eval_time: 7m, expr: 'count(ALERTS{alertname="FeederSilent", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_feeder_left_out{market="BTC-PERP", reason="too_few_agree"}', values: _x6 1x5 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertstate="firing"})' }
      - { eval_time: 7m, expr: 'count(ALERTS{alertname="FeederLeavesMarketOut", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_feeder_left_out{market="BTC-PERP", reason="not_listed"}', values: 1x20 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertstate="firing"})' }
      - { eval_time: 11m, expr: 'count(ALERTS{alertname="FeederMarketNotListed", alertstate="firing"})', exp_samples: [value: 1] }
  - interval: 1m
    input_series:
      - { series: 'tidewater_feeder_source_ignored{market="BTC-PERP", source="okx", reason="far"}', values: _x4 1x9 }
    promql_expr_test:
      - { eval_time: 5m, expr: 'count(ALERTS{alertstate="firing"})' }
      - { eval_time: 7m, expr: 'count(ALERTS{alertname="FeederIgnoresSource", alertstate="firing"})', exp_samples: [value: 1] }
