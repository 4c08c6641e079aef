# A node is up, but cannot do its job. No read may fail while other nodes can serve it.
duration: 80s
needs_replication: true
profile_overrides: [cluster_settings.fault_injection=true, shape.gateway_count=3]
scenarios:
  - name: gateway-cut-from-$servers
    for_each: {servers: [all, coordinator, graph]}
    locks: [gateway]
    steps:
      - select-one target gateway
      - begin-measurement
      - cut target $servers
      - await-unhealthy target
      - wait 10s
      - expect-reads
  - name: gateway-with-slow-link
    locks: [gateway]
    steps:
      - select-one target gateway
      - begin-measurement
      - delay-traffic target 50ms
      - wait 10s
      - expect-reads
  - name: silent-connections
    locks: [gateway]
    steps:
      - begin-measurement
      - silence-clients gateway,outbox
      - wait 5s
      - await-publication
      - expect-reads
  - name: coordinator-leader-cut-from-shard
    locks: [coordinator, store]
    steps:
      - select leader coordinator-leader
      - select-shard shard graph
      - cut leader shard
      - await-other-leader leader
      - await-publication
      - wait 5s
  - name: outbox-leader-disk-nearly-full
    locks: [outbox]
    steps:
      - select leader sequencer-leader
      - nearly-fill-disk leader
      - await-unhealthy leader
      - await-other-leader leader
      - await-publication
      - wait 5s
  - name: gateway-restart-without-majority
    locks: [coordinator, gateway]
    steps:
      - tolerate any
      - take-lease
      - select-one survivor coordinator
      - kill coordinator,!survivor
      - kill gateway
      - start gateway
      - expect-lease
