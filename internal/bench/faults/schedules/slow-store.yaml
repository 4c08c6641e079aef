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
      # With no spare rate the store falls behind however slowly the edges are appended.
      - throttle graph 0 1s
      - append-edges 5000000
      - expect-blocker graph
      - expect-error graph STALENESS_EXCEEDED
      - expect-staleness 90s
      - throttle graph 5000000 90s
      - await-appends
      - expect-reads
      - wait 60s
      - measure-memory
      - await-publication
