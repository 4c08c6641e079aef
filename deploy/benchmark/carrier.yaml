# The cluster of the carrier profile, on 16 machines m0 to m15 of 8 cores and 32 GiB. docs/benchmarks.md has the steps.
#
#   Machines    Each runs                                                      Disk of each
#   m0 to m6    A gateway and a feature host; m0 to m5 also an outbox node     24 GiB, and 8 GiB for the outbox node
#   m7 to m9    A graph host, a coordinator and an outbox node                 The same
#   m10 to m15  A document host                                                24 GiB
#
# Every document host has all shards, where the profile has one replica of each: dividing a search among hosts hardly
# makes it cheaper for any of them. Give the outbox nodes a data_directory on a disk of their own.
# The backup location needs 300 GB for a run of 10 minutes. Six further machines of 5 cores and 20 GiB run the workers.
# To rehearse, add to the workers' flags:
#   --set customer_count=300000 --set owner_count=4000 --set document_count=20000 --reads-per-second 1500 --events-per-second 4500
cluster_id: carrier
data_directory: /var/lib/genpin
backup_url: s3://genpin-carrier?region=us-east-1
initial_load: true

outbox:
  partition_count: 3
  sets:
    - nodes:
        - {name: outbox-0-0, address: "m0:7410", http_address: "m0:7490"}
        - {name: outbox-0-1, address: "m3:7410", http_address: "m3:7490"}
        - {name: outbox-0-2, address: "m7:7410", http_address: "m7:7490"}
    - nodes:
        - {name: outbox-1-0, address: "m1:7410", http_address: "m1:7490"}
        - {name: outbox-1-1, address: "m4:7410", http_address: "m4:7490"}
        - {name: outbox-1-2, address: "m8:7410", http_address: "m8:7490"}
    - nodes:
        - {name: outbox-2-0, address: "m2:7410", http_address: "m2:7490"}
        - {name: outbox-2-1, address: "m5:7410", http_address: "m5:7490"}
        - {name: outbox-2-2, address: "m9:7410", http_address: "m9:7490"}
coordinators:
  - {name: coordinator-0, address: "m7:7411", http_address: "m7:7491"}
  - {name: coordinator-1, address: "m8:7411", http_address: "m8:7491"}
  - {name: coordinator-2, address: "m9:7411", http_address: "m9:7491"}
gateways:
  - {name: gateway-0, address: "m0:7400", http_address: "m0:7480"}
  - {name: gateway-1, address: "m1:7400", http_address: "m1:7480"}
  - {name: gateway-2, address: "m2:7400", http_address: "m2:7480"}
  - {name: gateway-3, address: "m3:7400", http_address: "m3:7480"}
  - {name: gateway-4, address: "m4:7400", http_address: "m4:7480"}
  - {name: gateway-5, address: "m5:7400", http_address: "m5:7480"}
  - {name: gateway-6, address: "m6:7400", http_address: "m6:7480"}
stores:
  feature:
    shard_count: 14
    engine: disk
    cache_size: 19GiB
    replicas:
      - {name: feature-0, shards: [0, 1], address: "m0:7412", http_address: "m0:7492"}
      - {name: feature-1, shards: [2, 3], address: "m1:7412", http_address: "m1:7492"}
      - {name: feature-2, shards: [4, 5], address: "m2:7412", http_address: "m2:7492"}
      - {name: feature-3, shards: [6, 7], address: "m3:7412", http_address: "m3:7492"}
      - {name: feature-4, shards: [8, 9], address: "m4:7412", http_address: "m4:7492"}
      - {name: feature-5, shards: [10, 11], address: "m5:7412", http_address: "m5:7492"}
      - {name: feature-6, shards: [12, 13], address: "m6:7412", http_address: "m6:7492"}
  graph:
    shard_count: 12
    engine: disk
    cache_size: 20GiB
    replicas:
      - {name: graph-0, shards: [0, 1, 2, 3], address: "m7:7413", http_address: "m7:7493"}
      - {name: graph-1, shards: [4, 5, 6, 7], address: "m8:7413", http_address: "m8:7493"}
      - {name: graph-2, shards: [8, 9, 10, 11], address: "m9:7413", http_address: "m9:7493"}
  document:
    shard_count: 12
    engine: disk
    cache_size: 14GiB
    replicas:
      - {name: document-0, shards: &all [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11], address: "m10:7414", http_address: "m10:7494"}
      - {name: document-1, shards: *all, address: "m11:7414", http_address: "m11:7494"}
      - {name: document-2, shards: *all, address: "m12:7414", http_address: "m12:7494"}
      - {name: document-3, shards: *all, address: "m13:7414", http_address: "m13:7494"}
      - {name: document-4, shards: *all, address: "m14:7414", http_address: "m14:7494"}
      - {name: document-5, shards: *all, address: "m15:7414", http_address: "m15:7494"}
