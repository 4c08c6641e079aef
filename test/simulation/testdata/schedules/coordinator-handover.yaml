# The coordinator leader keeps its majority, but cannot do its job. No read may fail.
duration: 4s
needs_replication: true
profile_overrides: [cluster_settings.fault_injection=true]
scenarios:
  - name: leader-cut-from-shard
    for_each: {store: [feature, graph]}
    steps:
      - select leader coordinator-leader
      - select-shard shard $store
      - drop-traffic shard leader
      - drop-traffic leader shard
      - await-other-leader leader
      - await-publication
      - wait 1s
  - name: leader-cut-from-outbox
    steps:
      - select leader coordinator-leader
      - drop-traffic leader outbox
      - await-other-leader leader
      - await-publication
      - wait 1s
