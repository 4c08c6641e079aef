# A cluster that serves at three sites and survives the loss of any one. docs/operations.md has the steps to deploy it,
# and docs/configuration.md has every key.
#
# Each site has two machines. The first runs an outbox node, a coordinator and a gateway, and the second a host of each
# store. For a single data centre, keep the nodes on separate machines, and delete every "site".
cluster_id: production
data_directory: /var/lib/genpin
# Every outbox node and store host must reach it, also while a site is lost.
backup_url: s3://genpin-backups?region=eu-west-1
# The cluster loads data at full speed, and answers no read until "genpin open".
initial_load: true
# "genpin certificates" creates these beside this file.
security: {tls_directory: tls, token_file: tokens.yaml}

outbox:
  # The number of partitions and of sets cannot be changed later.
  partition_count: 1
  sets:
    - nodes:
        - {name: outbox-east, site: east, address: "east-1:7410", http_address: "east-1:7490"}
        - {name: outbox-north, site: north, address: "north-1:7410", http_address: "north-1:7490"}
        - {name: outbox-west, site: west, address: "west-1:7410", http_address: "west-1:7490"}

coordinators:
  - {name: coordinator-east, site: east, address: "east-1:7411", http_address: "east-1:7491"}
  - {name: coordinator-north, site: north, address: "north-1:7411", http_address: "north-1:7491"}
  - {name: coordinator-west, site: west, address: "west-1:7411", http_address: "west-1:7491"}

gateways:
  - {name: gateway-east, site: east, address: "east-1:7400", http_address: "east-1:7480"}
  - {name: gateway-north, site: north, address: "north-1:7400", http_address: "north-1:7480"}
  - {name: gateway-west, site: west, address: "west-1:7400", http_address: "west-1:7480"}

# Each site needs a replica of every shard. Here one host holds them all. If a store does not fit one machine, divide
# the shards among several hosts at each site, or set "engine: disk".
stores:
  feature:
    shard_count: 12
    replicas:
      - {name: feature-east, site: east, shards: &all [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11], address: "east-2:7412", http_address: "east-2:7492"}
      - {name: feature-north, site: north, shards: *all, address: "north-2:7412", http_address: "north-2:7492"}
      - {name: feature-west, site: west, shards: *all, address: "west-2:7412", http_address: "west-2:7492"}
  graph:
    shard_count: 12
    replicas:
      - {name: graph-east, site: east, shards: *all, address: "east-2:7413", http_address: "east-2:7493"}
      - {name: graph-north, site: north, shards: *all, address: "north-2:7413", http_address: "north-2:7493"}
      - {name: graph-west, site: west, shards: *all, address: "west-2:7413", http_address: "west-2:7493"}
  document:
    shard_count: 12
    replicas:
      - {name: document-east, site: east, shards: *all, address: "east-2:7414", http_address: "east-2:7494"}
      - {name: document-north, site: north, shards: *all, address: "north-2:7414", http_address: "north-2:7494"}
      - {name: document-west, site: west, shards: *all, address: "west-2:7414", http_address: "west-2:7494"}
