# The node that leads the sequencer and its partitions fails, also between an append's commit, cut and receipt.
duration: 30s
needs_replication: true
profile_overrides: [cluster_settings.fault_injection=true]
scenarios:
  - name: $fault
    for_each:
      fault: [kill, pause]
      point: [before_cut, before_acknowledgement]
    locks: [outbox]
    steps:
      - $fault-at leader sequencer-leader outbox.$point
      - await-other-leader leader
      - await-publication
      - wait 2s
      - resume leader
      - start leader
  - name: $fault
    for_each: {fault: [isolate, stall-disk, stop]}
    locks: [outbox]
    steps:
      - select leader sequencer-leader
      - $fault leader
      - await-other-leader leader
      - await-publication
      - wait 2s
      - clear-faults leader
      - start leader
  - name: follower
    for_each: {fault: [kill, pause]}
    locks: [outbox]
    steps:
      - select-one follower outbox,!sequencer-leader
      - $fault follower
      - await-publication
      - wait 2s
      - resume follower
      - start follower
