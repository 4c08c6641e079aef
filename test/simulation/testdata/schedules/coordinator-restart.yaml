# Coordinators that restart cannot reach the outbox's head while a shard is down. Reads that do not need the shard go on.
duration: 1s
profile_overrides: [cluster_settings.fault_injection=true, read_mix.bounded_share=0.1, shape.graph_shard_count=12]
needs_split_graph: true
needs_replication: true
scenarios:
  - name: coordinators-restart-in-shard-outage
    steps:
      - select-shard shard graph
      - tolerate-shards shard
      - tolerate COORDINATOR_UNAVAILABLE STALENESS_EXCEEDED
      - kill shard
      - await-appends
      - kill coordinator
      - start coordinator
      - await-serving coordinator
      - expect-blocker shard
      - expect-error shard STORE_UNAVAILABLE
      - expect-reads
