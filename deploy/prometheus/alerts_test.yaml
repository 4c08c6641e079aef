# Run with: promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 10s
tests:
  - interval: 10s
    input_series:
      - {series: 'genpin_gateway_staleness_seconds{instance="fresh"}', values: 0.02x20}
      - {series: 'genpin_gateway_staleness_seconds{instance="stale"}', values: 90x20}
      - {series: 'genpin_gateway_staleness_seconds{instance="unknown"}', values: NaN NaN NaN NaN NaN NaN NaN}
      - {series: 'genpin_gateway_read_duration_seconds_count{mode="default"}', values: 0+1000x20}
      - {series: 'genpin_gateway_read_errors_total{reason="STORE_UNAVAILABLE", store="graph"}', values: 0+10x20}
      - {series: 'genpin_gateway_read_errors_total{reason="INVALID_ARGUMENT"}', values: 0+500x20}
    alert_rule_test:
      - eval_time: 1m
        alertname: GenpinStale
        exp_alerts:
          - exp_labels: {severity: critical, instance: stale}
            exp_annotations: {summary: stale serves a generation of staleness 90 s}
          - exp_labels: {severity: critical, instance: unknown}
            exp_annotations: {summary: unknown serves a generation of staleness NaN s}
      - eval_time: 3m
        alertname: GenpinReadErrors
        exp_alerts:
          - exp_labels: {severity: critical, reason: STORE_UNAVAILABLE, store: graph}
            exp_annotations: {summary: Over 0.1% of reads fail with STORE_UNAVAILABLE graph}
  - interval: 10s
    input_series:
      - {series: 'genpin_coordinator_source_lag_seconds{stream="current"}', values: 0.1x20}
      - {series: 'genpin_coordinator_source_lag_seconds{stream="stopped"}', values: 0+10x20}
    alert_rule_test:
      - eval_time: 1m
        alertname: GenpinSourceLagging
        exp_alerts:
          - exp_labels: {severity: critical, stream: stopped}
            exp_annotations: {summary: Stream stopped lags behind its source}
