# Groups grow from three to five, have members replaced, and shrink again. A node is killed while each change is under
# way. No read or stream append may fail.
duration: 30s
needs_replication: true
profile_overrides: [cluster_settings.fault_injection=true]
scenarios:
  - name: grow-$group
    for_each: {group: [sequencer, coordinator]}
    steps:
      - add-member fourth $group-leader
      - select leader $group-leader
      - kill leader
      - start leader
      - await-members
      - await-serving $group
      - add-member fifth $group-leader
      - wait 100ms
      - kill fifth
      - start fifth
      - await-members
      - await-publication
  - name: replace-$group
    for_each: {group: [sequencer, coordinator]}
    steps:
      # The replaced member is the leader, and is lost before its successor votes.
      - select old $group-leader
      - replace-member successor old
      - kill old
      - await-members
      - await-serving $group
      - await-publication
      # A follower is replaced while it runs, and another one restarts.
      - select-one running $group-follower
      - select-one bystander $group-follower,!running
      - replace-member next running
      - kill bystander
      - start bystander
      - await-members
      - await-publication
  - name: shrink-$group
    for_each: {group: [sequencer, coordinator]}
    steps:
      - select old $group-leader
      - select-one bystander $group-follower
      - remove-member old
      - kill bystander
      - start bystander
      - await-members
      - await-serving $group
      - select-one follower $group-follower
      - remove-member follower
      - select leader $group-leader
      - kill leader
      - start leader
      - await-members
      - await-publication
  - name: gateways
    steps:
      - select-one old gateway
      - add-member added old
      - kill added
      - start added
      - await-serving added
      - replace-member successor old
      - kill old
      - await-serving successor
      - await-members
      - wait 2s
      - remove-member added
      - await-members
      - await-publication
