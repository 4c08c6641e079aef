# One process of each role is killed, paused or cut off. No read may fail. The measured figures cover the 10 s around the fault.
duration: 4m
needs_replication: true
profile_overrides: [cluster_settings.fault_injection=true, read_mix.bounded_share=0.1, read_mix.max_staleness=2s]
scenarios:
  - name: baseline
    steps:
      - begin-measurement
      - wait 10s
  - name: $fault-$node
    for_each:
      fault: [kill, pause, isolate]
      node: [gateway, feature, graph, document, coordinator-leader, coordinator-follower, sequencer-leader, sequencer-follower]
    steps:
      - select-one target $node
      - begin-measurement
      - wait 3s
      - $fault target
      - wait 7s
      - await-publication
      - expect-reads
  - name: cold-gateway
    steps:
      - select-one cold gateway
      - kill cold
      - begin-measurement
      - wait 3s
      - start cold
      - await-serving cold
      - wait 7s
  # The new process must take the whole load, not only its share.
  - name: only-cold-gateway
    steps:
      - select-one cold gateway
      - kill cold
      - begin-measurement
      - start cold
      - await-serving cold
      - kill gateway,!cold
      - wait 7s
      - expect-reads
