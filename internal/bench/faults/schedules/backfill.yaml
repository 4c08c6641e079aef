# Five million edges through the backfill API, beside live writes and deletes of the same keys.
duration: 120s
profile_overrides: [cluster_settings.fault_injection=true]
scenarios:
  - name: baseline
    locks: [bulk]
    steps:
      - wait 8s
  - name: throttled
    locks: [bulk, store]
    steps:
      - throttle graph 5000000 90s
      - start-backfill 5000000
      - await-backfill
      - measure-memory
  - name: unthrottled
    locks: [bulk]
    steps:
      - start-backfill 5000000
      - await-backfill
