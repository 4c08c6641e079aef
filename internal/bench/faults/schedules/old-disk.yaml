# A node of every role returns with an old copy of its data directory. A gateway has none.
duration: 30s
needs_replication: true
checkpoint_interval: 10s
profile_overrides: [cluster_settings.fault_injection=true]
scenarios:
  - name: $role
    for_each: {role: [outbox, coordinator, store]}
    locks: [$role]
    steps:
      - select-one node $role
      - copy-disk node
      - await-publication
      - wait 1s
      - kill node
      - restore-disk node
      - start node
  # Only a and b acknowledge the writes, and b forgets them. b and c are a majority, but must wait for a.
  - name: coordinator-majority
    locks: [coordinator]
    steps:
      - select-one b coordinator
      - select-one c coordinator,!b
      - tolerate COORDINATOR_UNAVAILABLE STALENESS_EXCEEDED
      - copy-disk b
      - kill c
      - await-publication
      - wait 1s
      - kill coordinator
      - restore-disk b
      - start b,c
      - await-recovering b,c
      - wait 1s
      - await-recovering b,c
      - start coordinator
  - name: outbox-majority
    locks: [outbox]
    steps:
      - select-one b sequencer
      - select-one c sequencer,!b
      - tolerate STALENESS_EXCEEDED
      - copy-disk b
      - kill c
      - await-publication
      - wait 1s
      - kill sequencer
      - restore-disk b
      - start b,c
      - await-recovering b,c
      - wait 1s
      - await-recovering b,c
      - start sequencer
  # Every replica of a shard returns from before what the outbox still has.
  - name: shard-after-trim
    locks: [store]
    steps:
      - select-shard shard store
      - tolerate-shards shard
      - copy-disk shard
      - await-appends
      - await-trim
      # Until the archive's first segments are deleted, a later listing of the backups can lower the trim generation again.
      - await-trim
      - kill shard
      - restore-disk shard
      - start shard
      - await-log shard restored backup
