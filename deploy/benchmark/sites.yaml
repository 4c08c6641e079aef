# The cluster of the sites profile with 10 million customers, 60,000 reads/s and 180,000 events/s. Any two sites carry that.
# Each site has five machines of 8 cores and 32 GiB: m0 to m4, m5 to m9, and m10 to m14. docs/benchmarks.md has the steps.
#
#   Machine of a site    Nodes                                        Disk
#   first                outbox node, coordinator                     8 GiB
#   second to fourth     gateway, document host, feature host         8 GiB
#   fifth                graph host, feature host                     24 GiB
#
# Each worker runs, with its own --worker-index and --site:
#   genpin-bench run --profile sites --config sites.yaml --set customer_count=10000000 --reads-per-second 60000 \
#     --events-per-second 180000 --details --workers ... --worker-index 0 --site site-0
cluster_id: sites
data_directory: /var/lib/genpin
backup_url: s3://genpin-sites?region=us-east-1
initial_load: true

outbox:
  partition_count: 1
  sets:
    - nodes:
        - {name: outbox-0, site: site-0, address: "m0:7410", http_address: "m0:7490"}
        - {name: outbox-1, site: site-1, address: "m5:7410", http_address: "m5:7490"}
        - {name: outbox-2, site: site-2, address: "m10:7410", http_address: "m10:7490"}
coordinators:
  - {name: coordinator-0, site: site-0, address: "m0:7411", http_address: "m0:7491"}
  - {name: coordinator-1, site: site-1, address: "m5:7411", http_address: "m5:7491"}
  - {name: coordinator-2, site: site-2, address: "m10:7411", http_address: "m10:7491"}
gateways:
  - {name: gateway-0-0, site: site-0, address: "m1:7400", http_address: "m1:7480"}
  - {name: gateway-0-1, site: site-0, address: "m2:7400", http_address: "m2:7480"}
  - {name: gateway-0-2, site: site-0, address: "m3:7400", http_address: "m3:7480"}
  - {name: gateway-1-0, site: site-1, address: "m6:7400", http_address: "m6:7480"}
  - {name: gateway-1-1, site: site-1, address: "m7:7400", http_address: "m7:7480"}
  - {name: gateway-1-2, site: site-1, address: "m8:7400", http_address: "m8:7480"}
  - {name: gateway-2-0, site: site-2, address: "m11:7400", http_address: "m11:7480"}
  - {name: gateway-2-1, site: site-2, address: "m12:7400", http_address: "m12:7480"}
  - {name: gateway-2-2, site: site-2, address: "m13:7400", http_address: "m13:7480"}
stores:
  feature:
    shard_count: 12
    replicas:
      - {name: feature-0-0, site: site-0, shards: [0, 1, 2], address: "m1:7412", http_address: "m1:7492"}
      - {name: feature-0-1, site: site-0, shards: [3, 4, 5], address: "m2:7412", http_address: "m2:7492"}
      - {name: feature-0-2, site: site-0, shards: [6, 7, 8], address: "m3:7412", http_address: "m3:7492"}
      - {name: feature-0-3, site: site-0, shards: [9, 10, 11], address: "m4:7412", http_address: "m4:7492"}
      - {name: feature-1-0, site: site-1, shards: [0, 1, 2], address: "m6:7412", http_address: "m6:7492"}
      - {name: feature-1-1, site: site-1, shards: [3, 4, 5], address: "m7:7412", http_address: "m7:7492"}
      - {name: feature-1-2, site: site-1, shards: [6, 7, 8], address: "m8:7412", http_address: "m8:7492"}
      - {name: feature-1-3, site: site-1, shards: [9, 10, 11], address: "m9:7412", http_address: "m9:7492"}
      - {name: feature-2-0, site: site-2, shards: [0, 1, 2], address: "m11:7412", http_address: "m11:7492"}
      - {name: feature-2-1, site: site-2, shards: [3, 4, 5], address: "m12:7412", http_address: "m12:7492"}
      - {name: feature-2-2, site: site-2, shards: [6, 7, 8], address: "m13:7412", http_address: "m13:7492"}
      - {name: feature-2-3, site: site-2, shards: [9, 10, 11], address: "m14:7412", http_address: "m14:7492"}
  graph:
    shard_count: 12
    replicas:
      - {name: graph-0, site: site-0, shards: &all [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11], address: "m4:7413", http_address: "m4:7493"}
      - {name: graph-1, site: site-1, shards: *all, address: "m9:7413", http_address: "m9:7493"}
      - {name: graph-2, site: site-2, shards: *all, address: "m14:7413", http_address: "m14:7493"}
  document:
    shard_count: 2
    replicas:
      - {name: document-0-0, site: site-0, shards: [0, 1], address: "m1:7414", http_address: "m1:7494"}
      - {name: document-0-1, site: site-0, shards: [0, 1], address: "m2:7414", http_address: "m2:7494"}
      - {name: document-0-2, site: site-0, shards: [0, 1], address: "m3:7414", http_address: "m3:7494"}
      - {name: document-1-0, site: site-1, shards: [0, 1], address: "m6:7414", http_address: "m6:7494"}
      - {name: document-1-1, site: site-1, shards: [0, 1], address: "m7:7414", http_address: "m7:7494"}
      - {name: document-1-2, site: site-1, shards: [0, 1], address: "m8:7414", http_address: "m8:7494"}
      - {name: document-2-0, site: site-2, shards: [0, 1], address: "m11:7414", http_address: "m11:7494"}
      - {name: document-2-1, site: site-2, shards: [0, 1], address: "m12:7414", http_address: "m12:7494"}
      - {name: document-2-2, site: site-2, shards: [0, 1], address: "m13:7414", http_address: "m13:7494"}
