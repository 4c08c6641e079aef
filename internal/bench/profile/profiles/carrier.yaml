# Many machines; run it with --config and a cluster file like deploy/benchmark/carrier.yaml. --set vector_set=PREFIX names the vectors.
extends: local
customer_count: 150000000
document_count: 1000000
vector_set: ""
recall: 0.95
owner_count: 2000000
own_documents_per_customer: 2
reads_per_second: [60000]
events_per_second: 180000
warm_up: 60s
shape:
  feature_shard_count: 14
  document_shard_count: 12
  replica_count: 1
  feature_shards_per_host: 2
  graph_shards_per_host: 4
  document_shards_per_host: 4
cluster_settings:
  stores:
    feature: {engine: disk}
    graph: {engine: disk}
    document: {engine: disk}
