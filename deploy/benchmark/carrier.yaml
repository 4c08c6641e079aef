# The cluster of the carrier profile, on 16 machines m0 to m15 of 8 cores and 32 GiB. docs/benchmarks.md has the steps.
cluster_id: carrier
data_directory: /var/lib/genpin
backup_url: s3://genpin-carrier?region=us-east-1
initial_load: true

outbox:
  partition_count: 1
  sets:
    - nodes:
        - {name: outbox-0, address: "m0:7410", http_address: "m0:7490"}
        - {name: outbox-1, address: "m1:7410", http_address: "m1:7490"}
        - {name: outbox-2, address: "m2:7410", http_address: "m2:7490"}
coordinators:
  - {name: coordinator-0, address: "m0:7411", http_address: "m0:7491"}
  - {name: coordinator-1, address: "m1:7411", http_address: "m1:7491"}
  - {name: coordinator-2, address: "m2:7411", http_address: "m2:7491"}
gateways:
  - {name: gateway-0, address: "m3:7400", http_address: "m3:7480"}
  - {name: gateway-1, address: "m4:7400", http_address: "m4:7480"}
  - {name: gateway-2, address: "m5:7400", http_address: "m5:7480"}
  - {name: gateway-3, address: "m6:7400", http_address: "m6:7480"}
  - {name: gateway-4, address: "m7:7400", http_address: "m7:7480"}
  - {name: gateway-5, address: "m8:7400", http_address: "m8:7480"}
stores:
  feature:
    shard_count: 12
    engine: disk
    cache_size: 12GiB
    replicas:
      - {name: feature-0, shards: [0, 1], address: "m3:7412", http_address: "m3:7492"}
      - {name: feature-1, shards: [2, 3], address: "m4:7412", http_address: "m4:7492"}
      - {name: feature-2, shards: [4, 5], address: "m5:7412", http_address: "m5:7492"}
      - {name: feature-3, shards: [6, 7], address: "m6:7412", http_address: "m6:7492"}
      - {name: feature-4, shards: [8, 9], address: "m7:7412", http_address: "m7:7492"}
      - {name: feature-5, shards: [10, 11], address: "m8:7412", http_address: "m8:7492"}
  graph:
    shard_count: 12
    engine: disk
    cache_size: 16GiB
    replicas:
      - {name: graph-0, shards: [0, 1, 2], address: "m9:7413", http_address: "m9:7493"}
      - {name: graph-1, shards: [3, 4, 5], address: "m10:7413", http_address: "m10:7493"}
      - {name: graph-2, shards: [6, 7, 8], address: "m11:7413", http_address: "m11:7493"}
      - {name: graph-3, shards: [9, 10, 11], address: "m12:7413", http_address: "m12:7493"}
  document:
    shard_count: 12
    engine: disk
    cache_size: 8GiB
    replicas:
      - {name: document-0, shards: [0, 1, 2, 3], address: "m13:7414", http_address: "m13:7494"}
      - {name: document-1, shards: [4, 5, 6, 7], address: "m14:7414", http_address: "m14:7494"}
      - {name: document-2, shards: [8, 9, 10, 11], address: "m15:7414", http_address: "m15:7494"}
