# One member of a Raft group is gone, and later a second one restarts, with its own disk or with one from before.
duration: 1s
profile_overrides: [cluster_settings.fault_injection=true]
scenarios:
  - name: $group
    for_each: {group: [coordinator, sequencer]}
    steps:
      - select lost $group-leader
      - select-one first $group,!lost
      - select second $group,!lost,!first
      - copy-disk first
      - isolate lost
      - await-log first voters have changed
      - await-log second voters have changed
      # An outbox node logs that for each of its groups.
      - wait 2s
      - kill second
      - start second
      - await-serving second
      - await-publication
      - kill first
      - restore-disk first
      - start first
      - await-serving first
      - await-publication
      # The lost member returns with the state of a leader.
      - clear-faults lost
