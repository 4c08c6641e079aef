# More data than the caches hold, on the disk engine, with one node of each role. The engine bypasses the page cache.
extends: local
customer_count: 8000000
dimension: 384
owner_count: 500000
own_documents_per_customer: 2
shape:
  outbox_node_count: 1
  coordinator_count: 1
  gateway_count: 1
  replica_count: 1
cluster_settings:
  # Each cache is in proportion to the number of keys that its store looks up.
  stores:
    feature: {engine: disk, cache_size: 352MiB}
    graph: {engine: disk, cache_size: 608MiB}
    document: {engine: disk, cache_size: 64MiB}
