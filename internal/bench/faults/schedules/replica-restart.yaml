# One graph replica is killed or paused, and returns. No read may fail.
duration: 30s
needs_replication: true
scenarios:
  - name: baseline
    locks: [bulk]
    steps:
      - wait 4s
  - name: $fault
    for_each: {fault: [kill, pause]}
    locks: [store]
    steps:
      - select-one replica graph
      - $fault replica
      - await-out-of-sync replica
      - await-publication
      - wait 5s
      - resume replica
      - start replica
      - await-serving replica
      - wait 5s
