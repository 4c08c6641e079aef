# One process for each shard replica.
extends: local
shape:
  partition_count: 4
  feature_shards_per_host: 1
  graph_shards_per_host: 1
  document_shards_per_host: 1
