# Many machines; run it with --config. journal/results-many-machines.md has the layout, which adds a document host to each gateway.
customer_count: 40000000
feature_group_count: 4
features_per_group: 50
large_account_count: 100
large_account_rank_step: 1000
large_account_device_count: 3000
document_count: 1000000
dimension: 128
topic_count: 1000
min_text_bytes: 100
max_text_bytes: 2000

reads_per_second: [30000]
events_per_second: 50000
read_skew: 0.99
write_skew: 0.99
min_transaction_events: 1
max_transaction_events: 10
stream_count: 8
client_count: 2
warm_up: 30s
read_mix:
  lease_share: 0.3333
  filter_share: 0.1
  session_share: 0.5
  max_lease_age: 30s
  max_staleness: 1s
  timeout: 5s

shape:
  outbox_node_count: 3
  partition_count: 1
  coordinator_count: 3
  gateway_count: 14
  feature_shard_count: 12
  graph_shard_count: 12
  document_shard_count: 12
  replica_count: 2
  feature_shards_per_host: 3
  graph_shards_per_host: 12
  document_shards_per_host: 12
