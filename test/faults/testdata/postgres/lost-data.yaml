# Replicas in PostgreSQL return with old or no schemas: one of a shard, and then all, from before what the outbox still has.
duration: 4s
needs_replication: true
checkpoint_interval: 1s
scenarios:
  - name: replica-$damage
    for_each: {damage: &damages [restore-disk, erase-disk]}
    steps:
      - select-one replica feature
      - copy-disk replica
      - await-appends
      - await-publication
      - kill replica
      - $damage replica
      - start replica
  - name: shard-$damage
    for_each: {damage: *damages}
    steps:
      - select-shard shard feature
      - tolerate-shards shard
      - copy-disk shard
      - await-appends
      - await-trim
      - kill shard
      - $damage shard
      - start shard
      - await-log shard restored backup
