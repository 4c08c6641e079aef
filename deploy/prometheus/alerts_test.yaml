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
            exp_annotations:
              summary: stale serves a generation of staleness 90 s
              description: "The line `held back` of `genpin status` has the cause. Without that line, check that the gateway reaches the coordinators."
          - exp_labels: {severity: critical, instance: unknown}
            exp_annotations:
              summary: unknown serves a generation of staleness NaN s
              description: "The line `held back` of `genpin status` has the cause. Without that line, check that the gateway reaches the coordinators."
      - eval_time: 3m
        alertname: GenpinReadErrors
        exp_alerts:
          - exp_labels: {severity: critical, reason: STORE_UNAVAILABLE, store: graph}
            exp_annotations:
              summary: Over 0.1% of reads fail with STORE_UNAVAILABLE graph
              description: "Look the reason up in docs/api.md, and run `genpin status`."
  - interval: 10s
    input_series:
      - {series: 'genpin_coordinator_source_lag_seconds{stream="current"}', values: 0.1x20}
      - {series: 'genpin_coordinator_source_lag_seconds{stream="stopped"}', values: 0+10x20}
      - {series: 'genpin_coordinator_source_lag_seconds{stream="hourly"}', values: 0+10x20}
      - {series: 'genpin_coordinator_source_max_lag_seconds{stream="current"}', values: 5x20}
      - {series: 'genpin_coordinator_source_max_lag_seconds{stream="stopped"}', values: 5x20}
      - {series: 'genpin_coordinator_source_max_lag_seconds{stream="hourly"}', values: 7200x20}
    alert_rule_test:
      - eval_time: 1m
        alertname: GenpinSourceLagging
        exp_alerts:
          - exp_labels: {severity: critical, stream: stopped}
            exp_annotations:
              summary: "Stream stopped lags behind its source, so reads of its data fail"
              description: "Repair its producer. If the source is retired, run `genpin stream delete`."
  - interval: 1m
    input_series:
      # With a checkpoint interval of 24 h, a failed backup is repeated after 144 minutes.
      - {series: 'genpin_store_backups_total{instance="failing", result="failure"}', values: 1x143 2x143}
      - {series: 'genpin_store_consecutive_backup_failures{instance="failing", shard="0"}', values: 1x143 2x143}
      # This host has had two single failures, each followed by a success.
      - {series: 'genpin_store_backups_total{instance="working", result="failure"}', values: 1x229 2x57}
      - {series: 'genpin_store_consecutive_backup_failures{instance="working", shard="0"}', values: 1x5 0x223 1x5 0x51}
    alert_rule_test:
      - eval_time: 4h
        alertname: GenpinBackupsFailing
        exp_alerts:
          - exp_labels: {severity: warning, instance: failing, shard: "0"}
            exp_annotations:
              summary: "failing cannot write backups of shard 0, so the archive is not trimmed"
              description: "Two consecutive backups have failed. The host's log has the cause."
  - interval: 1m
    input_series:
      - {series: 'genpin_outbox_is_recovering{instance="outbox-0", group="sequencer"}', values: 0x10}
      - {series: 'genpin_outbox_is_recovering{instance="outbox-0", group="bulk"}', values: 1x10}
      - {series: 'genpin_outbox_is_recovering{instance="outbox-1", group="bulk"}', values: 0x7 1x2}
      - {series: 'genpin_coordinator_is_recovering{instance="coordinator-0"}', values: 1x10}
      - {series: 'genpin_coordinator_is_recovering{instance="coordinator-1"}', values: 0x10}
    alert_rule_test:
      - eval_time: 10m
        alertname: GenpinMemberRecovering
        exp_alerts:
          - exp_labels: {severity: warning, instance: outbox-0}
            exp_annotations:
              summary: "outbox-0 is still recovering, so its Raft group has one member fewer"
              description: "`genpin status` names the member that it waits for, or its disk problem. A long copy of a log needs no action."
          - exp_labels: {severity: warning, instance: coordinator-0}
            exp_annotations:
              summary: "coordinator-0 is still recovering, so its Raft group has one member fewer"
              description: "`genpin status` names the member that it waits for, or its disk problem. A long copy of a log needs no action."
  - interval: 1m
    input_series:
      # The members are not scraped yet until minute 2, and all are down from minute 5 on.
      - {series: 'up{job="genpin", instance="gateway-0"}', values: 1x8}
      - {series: 'up{job="genpin", instance="coordinator-0"}', values: _ _ 1 1 1 0 0 0 0}
      - {series: 'up{job="genpin", instance="outbox-0"}', values: _ _ 1 1 1 0 0 0 0}
      - {series: 'genpin_coordinator_is_leader{instance="coordinator-0"}', values: _ _ 1 1 1 stale}
      - {series: 'genpin_outbox_is_leader{instance="outbox-0", group="sequencer"}', values: _ _ 0 0 0 stale}
    alert_rule_test:
      - {eval_time: 1m50s, alertname: GenpinNoCoordinatorLeader}
      - {eval_time: 1m50s, alertname: GenpinNoOutboxLeader}
      - {eval_time: 4m, alertname: GenpinNoCoordinatorLeader}
      - {eval_time: 3m, alertname: GenpinNoOutboxLeader}
      - eval_time: 3m10s
        alertname: GenpinNoOutboxLeader
        exp_alerts:
          - exp_labels: {severity: critical, group: sequencer}
            exp_annotations:
              summary: "Outbox group sequencer has no leader; appends fail until it has one"
              description: "Start the members that `genpin status` names as down or awaited."
      - {eval_time: 6m, alertname: GenpinNoCoordinatorLeader}
      - eval_time: 6m10s
        alertname: GenpinNoCoordinatorLeader
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "The coordinator has no leader; default reads fail"
              description: "Start the members that `genpin status` names as down or awaited."
      - eval_time: 6m10s
        alertname: GenpinNoOutboxLeader
        exp_alerts:
          - exp_labels: {severity: critical, group: sequencer}
            exp_annotations:
              summary: "Outbox group sequencer has no leader; appends fail until it has one"
              description: "Start the members that `genpin status` names as down or awaited."
  # A handover at the default scrape_interval: the former leaders are scraped at 1m, and their successors at 1m50s.
  - interval: 10s
    input_series:
      - {series: 'genpin_coordinator_is_leader{instance="coordinator-0"}', values: 1 _x5 0 _x5 0}
      - {series: 'genpin_coordinator_is_leader{instance="coordinator-1"}', values: _x5 0 _x5 1}
      - {series: 'genpin_outbox_is_leader{instance="outbox-0", group="sequencer"}', values: 1 _x5 0 _x5 0}
      - {series: 'genpin_outbox_is_leader{instance="outbox-1", group="sequencer"}', values: _x5 0 _x5 1}
    alert_rule_test:
      - {eval_time: 1m45s, alertname: GenpinNoCoordinatorLeader}
      - {eval_time: 1m45s, alertname: GenpinNoOutboxLeader}
  # Prometheus's default scrape_interval.
  - interval: 1m
    input_series:
      - {series: 'genpin_gateway_read_duration_seconds_count{mode="default"}', values: 0+1000x10}
      - {series: 'genpin_gateway_read_errors_total{reason="STORE_UNAVAILABLE", store="graph"}', values: 0+100x10}
    alert_rule_test:
      - eval_time: 5m30s
        alertname: GenpinReadErrors
        exp_alerts:
          - exp_labels: {severity: critical, reason: STORE_UNAVAILABLE, store: graph}
            exp_annotations:
              summary: Over 0.1% of reads fail with STORE_UNAVAILABLE graph
              description: "Look the reason up in docs/api.md, and run `genpin status`."
  # Two nodes take turns to write in place of a stalled writer, until minute 13.
  - interval: 15s
    input_series:
      - {series: 'genpin_outbox_archive_failures_total{instance="outbox-0"}', values: 0x3 1x11 2x11 3x11 4x11 5x40}
      - {series: 'genpin_outbox_archive_failures_total{instance="outbox-1"}', values: 0x9 1x11 2x11 3x11 4x46}
    alert_rule_test:
      - eval_time: 7m
        alertname: GenpinArchiveFailing
        exp_alerts: &archive_failing
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "The outbox cannot archive its log, so the log grows and a restore would lose it"
              description: "Repair backup_url before the disks fill, or run `genpin backups mark` if it was replaced. The nodes that count failures log the cause."
      - {eval_time: 13m, alertname: GenpinArchiveFailing, exp_alerts: *archive_failing}
      - {eval_time: 17m, alertname: GenpinArchiveFailing}
  # One failure in every 90 s, at the default scrape_interval.
  - interval: 1m
    input_series:
      - {series: 'genpin_outbox_archive_failures_total{instance="outbox-0"}', values: 0 1 2 2 3 4 4 5 6 6 7}
    alert_rule_test:
      - {eval_time: 9m30s, alertname: GenpinArchiveFailing, exp_alerts: *archive_failing}
  # An outage of one minute.
  - interval: 15s
    input_series:
      - {series: 'genpin_outbox_archive_failures_total{instance="outbox-0"}', values: 0x3 0+7x4 28x30}
    alert_rule_test:
      - {eval_time: 6m30s, alertname: GenpinArchiveFailing}
  # Two replicas of one shard and one of another have marks until minute 3.
  - interval: 1m
    input_series:
      - {series: 'genpin_store_invalid_items{instance="graph-0", store="graph", shard="0"}', values: 2x2 0x2}
      - {series: 'genpin_store_invalid_items{instance="graph-1", store="graph", shard="0"}', values: 2x2 0x2}
      - {series: 'genpin_store_invalid_items{instance="graph-1", store="graph", shard="1"}', values: 1x2 0x2}
      - {series: 'genpin_store_invalid_items{instance="feature-0", store="feature", shard="0"}', values: 0x5}
    alert_rule_test:
      - eval_time: 2m
        alertname: GenpinInvalidItems
        exp_alerts:
          - exp_labels: {severity: warning, store: graph}
            exp_annotations:
              summary: "The graph store has 3 invalid items; `genpin invalid` lists their rows"
              description: "Correct or delete those rows in the source."
      - {eval_time: 4m, alertname: GenpinInvalidItems}
  # The alert precedes the deadline, and ends with the round.
  - interval: 1m
    input_series:
      - {series: 'genpin_outbox_erasure_age_seconds{instance="outbox-0"}', values: 750 850 200}
      - {series: 'genpin_outbox_erasure_deadline_seconds{instance="outbox-0"}', values: 1000x2}
    alert_rule_test:
      - {eval_time: 0m, alertname: GenpinErasureLate}
      - eval_time: 1m
        alertname: GenpinErasureLate
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "Deleted values have been kept for 85% of erasure_deadline; `genpin status` names what holds them"
              description: "Repair or end what `genpin status` lists under ERASURE WAITS FOR."
      - {eval_time: 2m, alertname: GenpinErasureLate}
  # The test's clock starts at 0, and 30 days are 2,592,000 s.
  - interval: 1m
    input_series:
      - {series: 'genpin_certificate_expiry_timestamp_seconds{instance="gateway-0"}', values: 2592030x1}
    alert_rule_test:
      - {eval_time: 0m, alertname: GenpinCertificateExpiring}
      - eval_time: 1m
        alertname: GenpinCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, instance: gateway-0}
            exp_annotations:
              summary: "The certificate of gateway-0 is invalid or expires within 30 days; run `genpin certificates`"
              description: "Copy the node's new certificate to it. It needs no restart."
  # The gateway of a site that is cut off has no say.
  - interval: 1m
    input_series:
      - {series: 'genpin_site_is_loss_survivable{instance="gateway-0", site="west"}', values: 0x7}
      - {series: 'genpin_site_is_loss_survivable{instance="gateway-0", site="east"}', values: 1x7}
      - {series: 'genpin_site_is_loss_survivable{instance="gateway-1", site="east"}', values: 0x7}
      - {series: 'genpin_site_lag_seconds{instance="gateway-0", site="west"}', values: 0x7}
      - {series: 'genpin_site_lag_seconds{instance="gateway-0", site="east"}', values: 0+60x7}
    alert_rule_test:
      - eval_time: 6m
        alertname: GenpinSiteLossNotSurvivable
        exp_alerts:
          - exp_labels: {severity: warning, site: west}
            exp_annotations:
              summary: "The cluster would stop without site west; `genpin status` says why"
              description: "Repair the nodes that `genpin status` names, or run `genpin site rebuild` for a lost site."
      - eval_time: 3m
        alertname: GenpinSiteLagging
        exp_alerts:
          - exp_labels: {severity: warning, site: east}
            exp_annotations:
              summary: "Site east is 180 s behind, so its reads go to other sites or fail"
              description: "Repair the site's links or hosts, or run `genpin site rebuild` if it is lost."
