# The data, reads and transactions of the PostgreSQL comparison, with one process of every role.
# The result is the highest rate with a read p99 of at most 10 ms.
customer_count: 1000000
feature_group_count: 1
features_per_group: 50
document_count: 100000
dimension: 128
topic_count: 1000
min_text_bytes: 250
max_text_bytes: 250

reads_per_second: [5000, 10000, 15000, 20000, 30000]
events_per_read: 1.66667
read_skew: 0.99
write_skew: 0
min_transaction_events: 100
max_transaction_events: 100
stream_count: 4
client_count: 2
# The generator has two cores, and a wake-up for every read would take a quarter of one.
send_interval: 200us
warm_up: 5s
read_mix:
  max_staleness: 1s
  timeout: 5s

shape:
  outbox_node_count: 1
  partition_count: 1
  coordinator_count: 1
  gateway_count: 1
  feature_shard_count: 1
  graph_shard_count: 12
  graph_shards_per_host: 12
  document_shard_count: 1
  replica_count: 1
