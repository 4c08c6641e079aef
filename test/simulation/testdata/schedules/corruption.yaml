duration: 1s
profile_overrides: [cluster_settings.fault_injection=true]
scenarios:
  - name: flipped-bits-$role
    for_each: {role: [outbox, coordinator, store]}
    steps:
      - select-one node $role
      - kill node
      - corrupt-disk node 1
      - start node
      - await-log node corrupt
  - name: full-disk-on-a-shard
    steps:
      - select-shard shard feature
      - fill-disk shard
      - expect-blocker shard
      - await-appends
      - expect-reads
  - name: full-disk-on-$group-leader
    for_each: {group: [coordinator, sequencer]}
    steps:
      - select leader $group-leader
      - fill-disk leader
      - await-other-leader leader
      - await-publication
