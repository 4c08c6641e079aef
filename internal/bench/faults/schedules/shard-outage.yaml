# All replicas of one graph shard stop, and the one that stopped first returns behind the published generation.
duration: 30s
needs_replication: true
needs_split_graph: true
profile_overrides: [cluster_settings.fault_injection=true, read_mix.bounded_share=0.1, shape.graph_shard_count=12]
scenarios:
  - name: shard-outage
    locks: [store, outbox]
    steps:
      - select-shard shard graph
      - select-one first shard
      - tolerate-shards shard
      - wait 4s
      - kill first
      - await-publication
      - take-lease
      - kill shard
      - expect-error shard STORE_UNAVAILABLE
      - expect-blocker shard
      - expect-reads
      - await-appends
      - wait 6s
      # Without the outbox the replica stays behind.
      - drop-traffic outbox first
      - start first
      - expect-error shard STORE_LAGGING
      - expect-fallback first
      - wait 6s
      - clear-faults outbox
      - await-publication
      - read-lease 0
      - wait 4s
