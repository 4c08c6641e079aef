# Alert rules for one genpin cluster, scraped as job "genpin". Each description says what to do, and docs/operations.md has the steps.
groups:
  - name: genpin
    rules:
      - alert: GenpinNodeDown
        expr: up{job="genpin"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: "Restart the node, or replace it with `genpin member` or `genpin shards drain`."
      - alert: GenpinNoCoordinatorLeader
        # No series exists while every member is down. The condition on up excludes the time before the first scrapes.
        expr: max(genpin_coordinator_is_leader) == 0 or absent(genpin_coordinator_is_leader) and on () up{job="genpin"} == 0
        # After a handover, all samples can be 0 for one scrape_interval.
        for: 70s
        labels: {severity: critical}
        annotations:
          summary: "The coordinator has no leader; default reads fail"
          description: "Start the members that `genpin status` names as down or awaited."
      - alert: GenpinNoOutboxLeader
        expr: >-
          max by (group) (genpin_outbox_is_leader) == 0
          or absent(genpin_outbox_is_leader{group="sequencer"}) and on () up{job="genpin"} == 0
        for: 70s
        labels: {severity: critical}
        annotations:
          summary: "Outbox group {{ $labels.group }} has no leader; appends fail until it has one"
          description: "Start the members that `genpin status` names as down or awaited."
      - alert: GenpinMemberRecovering
        expr: max without (group) (genpin_outbox_is_recovering) == 1 or genpin_coordinator_is_recovering == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is still recovering, so its Raft group has one member fewer"
          description: "`genpin status` names the member that it waits for, or its disk problem. A long copy of a log needs no action."
      - alert: GenpinPublicationBlocked
        expr: genpin_coordinator_publication_blocked == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.store }} shard {{ $labels.shard }} holds publication back"
          description: "The line `held back` of `genpin status` has the cause."
      - alert: GenpinStale
        # Unknown staleness is NaN, which fails every comparison.
        expr: genpin_gateway_staleness_seconds unless genpin_gateway_staleness_seconds < 5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} serves a generation of staleness {{ $value }} s"
          description: "The line `held back` of `genpin status` has the cause. Without that line, check that the gateway reaches the coordinators."
      - alert: GenpinSourceLagging
        expr: genpin_coordinator_source_lag_seconds > genpin_coordinator_source_max_lag_seconds
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Stream {{ $labels.stream }} lags behind its source, so reads of its data fail"
          description: "Repair its producer. If the source is retired, run `genpin stream delete`."
      - alert: GenpinReplicaOutOfSync
        expr: genpin_coordinator_replica_is_in_sync == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.replica }} is behind its shard"
          description: "Check the host's disk and log. If the host is gone, run `genpin shards drain`."
      - alert: GenpinReadErrors
        expr: >-
          sum by (reason, store) (rate(genpin_gateway_read_errors_total{reason=~"STORE_.*|COORDINATOR_UNAVAILABLE|OVERLOADED|INTERNAL"}[2m]))
          > 0.001 * scalar(sum(rate(genpin_gateway_read_duration_seconds_count[2m])))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Over 0.1% of reads fail with {{ $labels.reason }} {{ $labels.store }}"
          description: "Look the reason up in docs/api.md, and run `genpin status`."
      - alert: GenpinSlowReads
        expr: histogram_quantile(0.99, sum by (le) (rate(genpin_gateway_read_duration_seconds_bucket[5m]))) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Read p99 is {{ $value }} s"
          description: "Find the role whose CPU or network is saturated, and add gateways or replicas."
      - alert: GenpinSiteLossNotSurvivable
        # A gateway that is cut off sees no other site, so the most confident one decides.
        expr: max by (site) (genpin_site_is_loss_survivable) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The cluster would stop without site {{ $labels.site }}; `genpin status` says why"
          description: "Repair the nodes that `genpin status` names, or run `genpin site rebuild` for a lost site."
      - alert: GenpinSiteLagging
        expr: min by (site) (genpin_site_lag_seconds) > 5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} is {{ $value }} s behind, so its reads go to other sites or fail"
          description: "Repair the site's links or hosts, or run `genpin site rebuild` if it is lost."
      - alert: GenpinHistoryNearBudget
        expr: genpin_store_history_bytes > 0.8 * genpin_store_history_budget_bytes
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} on {{ $labels.instance }} will stop applying when its history reaches the budget"
          description: "End the stall of publication, or raise history_budget."
      - alert: GenpinInvalidItems
        # The replicas of a shard agree, so the maximum counts each item once.
        expr: sum by (store) (max by (store, shard) (genpin_store_invalid_items)) > 0
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.store }} store has {{ $value }} invalid items; `genpin invalid` lists their rows"
          description: "Correct or delete those rows in the source."
      - alert: GenpinBackupsFailing
        expr: genpin_store_consecutive_backup_failures > 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write backups of shard {{ $labels.shard }}, so the archive is not trimmed"
          description: "Two consecutive backups have failed. The host's log has the cause."
      - alert: GenpinArchiveFailing
        # The nodes take turns to write in place of a stalled writer, and one of them counts a failure about every 90 s.
        expr: sum(increase(genpin_outbox_archive_failures_total[3m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The outbox cannot archive its log, so the log grows and a restore would lose it"
          description: "Repair backup_url before the disks fill, or run `genpin backups mark` if it was replaced. The nodes that count failures log the cause."
      - alert: GenpinErasureLate
        # Without a fault, the age stays below 3/4 of the deadline.
        expr: max(genpin_outbox_erasure_age_seconds / genpin_outbox_erasure_deadline_seconds) > 0.8
        labels: {severity: critical}
        annotations:
          summary: "Deleted values have been kept for {{ $value | humanizePercentage }} of erasure_deadline; `genpin status` names what holds them"
          description: "Repair or end what `genpin status` lists under ERASURE WAITS FOR."
      - alert: GenpinCertificateExpiring
        expr: genpin_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} is invalid or expires within 30 days; run `genpin certificates`"
          description: "Copy the node's new certificate to it. It needs no restart."
      - alert: GenpinTokenFileInvalid
        expr: genpin_token_file_invalid == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use its token file: revoked tokens still work, and it could not restart"
          description: "Correct the line that the node's log names."
      - alert: GenpinAppendsRefused
        expr: genpin_outbox_refusing_appends == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses appends: its disk is nearly full, it has the wrong disks, it waits for backup_url, or another set is down"
          description: "`genpin status` says which of these it is."
