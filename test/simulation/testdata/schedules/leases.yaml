# The checker reports a LEASE_EXPIRED before the end of a lease, so each read-lease asserts P5.
duration: 1s
profile_overrides:
  - cluster_settings.fault_injection=true
  - cluster_settings.lease_ttl=3s
  - cluster_settings.grant_window=1s
  - cluster_settings.margin=1s
scenarios:
  # SpiceDB 1200: retention by age let the newest revision expire.
  - name: lease-on-an-old-generation
    steps:
      - select-shard shard graph
      - stall-disk shard
      - expect-blocker shard
      - wait-retention 1.1
      - take-lease
      - clear-faults shard
      - read-lease 0.9
  # etcd 12291: lease expiry followed the wall clock.
  - name: clock-steps
    steps:
      - take-lease
      - step-clock gateway 1h
      - await-publication
      - step-clock coordinator 1h
      - await-publication
      - step-clock store 1h
      - read-lease 0.5
      - step-clock all -1h
      - read-lease 0.9
      - await-lease-expiry
  # etcd 15247: a leader that was stuck in fsync expired leases after it had been replaced.
  - name: stalled-former-leader
    steps:
      - select leader coordinator-leader
      - stall-disk leader
      - await-other-leader leader
      - wait-retention 1
      - take-lease
      - clear-faults leader
      - await-publication
      - read-lease 0.9
  # The same with a leader that is paused as it proposes a floor, and wakes with every timer expired.
  - name: paused-former-leader
    steps:
      - pause-at leader coordinator-leader coordinator-before-propose
      - await-other-leader leader
      - wait-retention 1
      - take-lease
      - resume leader
      - read-lease 0.9
  # kopia 1437: a process that was suspended acted on its old view. Its late reads must be right or refused.
  - name: paused-beyond-retention
    steps:
      - take-lease
      - select-one gateway gateway
      - select-one replica graph
      - pause gateway,replica
      - wait-retention 1.1
      - resume gateway,replica
      - await-lease-expiry
