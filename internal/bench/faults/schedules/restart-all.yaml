# Every node loses power at once. With fault injection, SIGKILL drops the writes that were not fsynced.
duration: 30s
profile_overrides: [cluster_settings.fault_injection=true]
scenarios:
  - name: power-loss
    steps:
      - wait 4s
      - tolerate any
      - kill all
      - wait 1s
      - start all
  # The stall makes sure that there are unsynced writes.
  - name: power-loss-in-fsync
    steps:
      - wait 4s
      - tolerate any
      - select-some stalled all
      - stall-disk stalled
      - wait 1s
      - kill all
      - start all
  - name: shutdown
    steps:
      - wait 4s
      - tolerate any
      - stop all
      - start all
