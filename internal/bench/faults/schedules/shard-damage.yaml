# One of a host's 12 graph shards is corrupt or behind, and stays so, while the host serves the other 11.
duration: 30s
needs_replication: true
checkpoint_interval: 10s
profile_overrides: [cluster_settings.fault_injection=true, shape.graph_shard_count=12, shape.graph_shards_per_host=12]
scenarios:
  - name: $damage
    for_each: {damage: [corrupt-shard, restore-shard]}
    steps:
      - select-one host graph
      - select-replica damaged host
      - copy-disk host
      - await-trim
      # After this the host's log no longer reaches back to the copy.
      - kill host
      - erase-disk host
      - start host
      - await-replicas
      - kill host
      - $damage damaged
      # The shard cannot begin its restore before the failpoint is armed.
      - drop-traffic coordinator,outbox host
      - start host
      - arm host store.restore_chunk
      - clear-faults coordinator,outbox
      - await-other-shards damaged
      - await-publication
      - wait 5s
      # Now only this host serves, and only the reads that need the shard may fail.
      - tolerate-shards damaged
      - kill graph,!host
      - expect-error damaged STORE_UNAVAILABLE
      - expect-reads
      - wait 5s
      - start graph
      - unblock host store.restore_chunk
