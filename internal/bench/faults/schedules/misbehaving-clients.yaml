# One client at a time makes costly or invalid requests. Compare each measured.read_p99_ms with the baseline's.
duration: 100s
scenarios:
  - name: baseline
    steps:
      - begin-measurement
      - wait 10s
  - name: $client
    for_each:
      client: [deleted-edges, old-lease, large-children, large-pages, large-k, stalled-stream, stalled-http, oversized-appends, repeated-filter]
    steps:
      - misbehave $client 10s
  - name: waiting-reads
    steps:
      - select-shard shard document
      - tolerate-shards shard
      # The load stands for the other client, so its own reads, which need the shard, must not be what is refused.
      - scale-reads 0.001
      - kill shard
      - misbehave waiting-reads 10s
