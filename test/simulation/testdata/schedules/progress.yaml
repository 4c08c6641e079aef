duration: 1s
profile_overrides: [cluster_settings.fault_injection=true]
scenarios:
  # TiCDC 5114: one region's progress stopped, with no error, for hours.
  - name: lost-progress-reports
    steps:
      - select-shard shard graph
      - drop-traffic shard coordinator
      - expect-blocker shard
      - await-out-of-sync shard
      - await-log shard progress call ended
      - expect-reads
      - clear-faults shard
      - await-publication
  # PD 9157: a former leader saved its state without checking that it still led.
  - name: former-leader-proposes
    steps:
      - block-at leader coordinator-leader coordinator-before-propose
      - isolate leader
      - await-other-leader leader
      - await-publication
      - await-publication
      - clear-faults leader
      - await-log leader stopped publishing
  # PD 4885: a re-elected leader served what was left in its memory. The third member cannot win, because its log is behind.
  - name: leader-returns
    steps:
      - tolerate COORDINATOR_UNAVAILABLE
      - select first coordinator-leader
      - pause first
      - await-other-leader first
      - select second coordinator-leader
      - select third coordinator,!first,!second
      - await-publication
      - resume first
      - isolate third
      - await-publication
      - pause second
      - clear-faults third
      - await-other-leader second
      - await-publication
      - resume second
  # RisingWave 27028: a delete that was only in memory was lost when a backfill resumed.
  - name: restart-in-backfill
    steps:
      - select-shard shard graph
      - tolerate-shards shard
      - throttle graph 5000000 4s
      - start-backfill 5000000
      - wait 1s
      - kill shard
      - start shard
      - kill sequencer-leader
      - await-backfill
