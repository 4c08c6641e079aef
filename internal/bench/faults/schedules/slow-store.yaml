# Five million edges as ordinary events leave a throttled graph store 90 s behind.
duration: 120s
profile_overrides: [cluster_settings.fault_injection=true, read_mix.bounded_share=0.1]
scenarios:
  - name: baseline
    locks: [bulk]
    steps:
      - wait 8s
      - measure-memory
  - name: slow-store
    locks: [bulk, store]
    steps:
      - tolerate-shards graph
      - throttle graph 5000000 95s
      - append-edges 5000000
      - expect-blocker graph
      - expect-error graph STALENESS_EXCEEDED
      - await-appends
      - await-reads
      - wait 60s
      - measure-memory
      - await-publication
