# Rounds of up to three overlapping scenarios, drawn from the seed. Leases and the checkpoint interval are short,
# so that floors rise and the outbox is trimmed during the faults.
duration: 30s
needs_replication: true
max_overlap: 3
checkpoint_interval: 10s
profile_overrides:
  - cluster_settings.fault_injection=true
  - cluster_settings.lease_ttl=6s
  - cluster_settings.grant_window=2s
  - cluster_settings.margin=1s
  - read_mix.bounded_share=0.1
include: [backfill, slow-store, replica-restart, shard-outage, coordinator-failover, outbox-failover, old-disk, empty-disk, restart-all]
scenarios:
  - name: $fault-$role
    for_each:
      fault: [kill, stop, pause, isolate, stall-disk]
      role: &roles [outbox, coordinator, store, gateway]
    locks: [$role]
    steps:
      - tolerate any
      - select-some nodes $role
      - $fault nodes
      - wait 3s
      - resume nodes
      - clear-faults nodes
      - start nodes
  # A member is killed again while it recovers or copies a log.
  - name: repeated-kill-$role
    for_each: {role: *roles}
    locks: [$role]
    steps:
      - tolerate any
      - select-some first $role
      - kill first
      - start first
      - wait 200ms
      - select-some second $role
      - kill second
      - start second
      - wait 400ms
      - select-some third $role
      - kill third
      - start third
  - name: one-way-partition-$role
    for_each: {role: *roles}
    locks: [$role]
    steps:
      - tolerate any
      - select-some senders $role
      - select-some receivers all
      - drop-traffic senders receivers
      - wait 3s
      - clear-faults senders
  - name: partition
    steps:
      - tolerate any
      - select-some side all
      - isolate side
      - wait 3s
      - select-some other all
      - isolate other
      - wait 2s
  - name: clock-step
    for_each: {offset: [1h, -1h]}
    locks: [outbox, coordinator, store, gateway]
    steps:
      - select-some nodes all
      - step-clock nodes $offset
      - await-publication
      - wait 2s
  - name: full-disk-$role
    for_each: {role: [outbox, coordinator, store]}
    locks: [$role]
    steps:
      - tolerate any
      - select-some nodes $role
      - fill-disk nodes
      - wait 2s
      - clear-faults nodes
      - start nodes
  - name: corrupt-every-file-$role
    for_each: {role: [outbox, coordinator, store]}
    locks: [$role]
    steps:
      - select-one node $role
      - kill node
      - corrupt-disk node 1
      - start node
      - await-log node corrupt
  # The bit may be in bytes that are never read again.
  - name: corrupt-one-file-$role
    for_each: {role: [outbox, coordinator, store]}
    locks: [$role]
    steps:
      - select-one node $role
      - kill node
      - corrupt-disk node 0
      - start node
  - name: corrupt-shard
    locks: [store]
    steps:
      - select-shard shard store
      - tolerate-shards shard
      - kill shard
      - corrupt-disk shard 1
      - start shard
      - await-log shard corrupt
  - name: kill-in-$point
    for_each: {point: [committed, read_admitted, checkpoint_unsynced, checkpoint_renamed]}
    locks: [store]
    steps:
      - select-one replica store
      - kill-at replica replica store.$point
      - start replica
  - name: restart-in-backfill
    locks: [bulk, store]
    steps:
      - select-shard shard graph
      - tolerate-shards shard
      - throttle graph 5000000 4s
      - start-backfill 5000000
      - wait 2s
      - kill shard
      - start shard
      - await-backfill
  - name: long-lease
    locks: [lease]
    steps:
      - take-lease
      - read-lease 0.9
