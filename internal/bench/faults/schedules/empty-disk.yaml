# A node of every role returns with no data directory.
duration: 30s
needs_replication: true
checkpoint_interval: 10s
profile_overrides: [cluster_settings.fault_injection=true]
scenarios:
  - name: $role
    for_each: {role: [outbox, coordinator, store, gateway]}
    locks: [$role]
    steps:
      - select-one node $role
      - kill node
      - erase-disk node
      - await-publication
      - wait 1s
      - start node
  # The leader returns before the others have noticed that it was gone.
  - name: coordinator-leader
    locks: [coordinator]
    steps:
      - select leader coordinator-leader
      - kill leader
      - erase-disk leader
      - start leader
  - name: sequencer-leader-after-trim
    locks: [outbox]
    steps:
      - await-trim
      - select leader sequencer-leader
      - kill leader
      - erase-disk leader
      - start leader
  - name: $store-shard-after-trim
    for_each: {store: [feature, graph, document]}
    locks: [store]
    steps:
      - select-shard shard $store
      - tolerate-shards shard
      - await-trim
      - kill shard
      - erase-disk shard
      - start shard
      - await-log shard restored backup
