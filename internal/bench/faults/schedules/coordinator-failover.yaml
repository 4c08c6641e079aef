# The coordinator leader is killed, paused or cut off at each step of a publication. No read may fail.
duration: 30s
needs_replication: true
profile_overrides: [cluster_settings.fault_injection=true, read_mix.bounded_share=0.1, read_mix.max_staleness=2s]
scenarios:
  - name: $fault
    for_each:
      fault: [kill, pause]
      point: &points [before-propose, after-propose, after-commit, after-announce]
    locks: [coordinator]
    steps:
      - $fault-at leader coordinator-leader coordinator-$point
      - await-other-leader leader
      - await-publication
      - wait 1s
      - resume leader
      - start leader
  # The leader completes the publication after it has been cut off.
  - name: isolate
    for_each: {point: *points}
    locks: [coordinator]
    steps:
      - block-at leader coordinator-leader coordinator-$point
      - isolate leader
      - unblock leader coordinator-$point
      - await-other-leader leader
      - await-publication
      - wait 1s
      - clear-faults leader
