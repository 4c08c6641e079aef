"""`genpin site rebuild` says that a site serves although its hosts are drained.

Bug: while a site is lost, the manual tells the operator to drain its hosts (GenpinReplicaOutOfSync, and erasure waits
for them). If the site is then rebuilt at its addresses, the hosts stay drained and copy nothing, although the cluster
file gives them all shards. The command prints "Site b serves." at once and exits with 0. Every shard still has one
replica, so the loss of the other data centre fails all reads.

Cause: rebuild.describeHost compares a host's replicas with its shards in the placement, which are none, and not with
the file. rebuild.checkName refuses retired names only of outbox nodes, coordinators and gateways.

--control does not drain the lost hosts.
"""

import sys
import time

from harness import IS_CONTROL, require
from site_cluster import STORES, Cluster

SITES, SHARD_COUNT = ("a", "b", "c"), 2

with Cluster(member_count=3, coordinator_count=3, gateway_count=2, host_count=2, shard_count=SHARD_COUNT) as cluster:
    config = cluster.config
    for nodes in [config["outbox"]["sets"][0]["nodes"], config["coordinators"], config["gateways"]] + [
        config["stores"][store]["replicas"] for store in STORES
    ]:
        for index, node in enumerate(nodes):
            node["site"] = SITES[index]
    cluster.write_config()
    cluster.start_nodes()
    require(cluster.wait_until_serving() and cluster.wait_until_healthy(), "the cluster does not serve")
    require(
        cluster.append_events([{"put_node": {"id": "customer-7", "type": "customer"}}])[0] == 200, "the append failed"
    )

    lost_names = [name for name, node in cluster.list_nodes().items() if node["site"] == "b"]
    cluster.kill_nodes(*lost_names, erases_data=True)
    time.sleep(8)
    for store in () if IS_CONTROL else STORES:
        status, output = cluster.run_command("shards", "drain", f"{store}-1", "--without-replacement")
        require(status == 0, output)

    cluster.start_nodes(*lost_names)
    status, output = cluster.run_command("site", "rebuild", "b", "--timeout", "60s", timeout_seconds=70)
    print(output)
    if status != 0:
        require(not IS_CONTROL, "the rebuild failed")
        print("the command has not claimed that the site serves")
        sys.exit(0)
    time.sleep(5)
    replicas = [
        replica for coordinator in cluster.get_status()["coordinators"] for replica in coordinator.get("replicas", [])
    ]
    replica_count = sum(
        replica["report"]["identity"].get("site") == "b" and replica.get("is_in_sync", False) for replica in replicas
    )
    print(f"the command has succeeded, and site b has {replica_count} replicas, expected {len(STORES) * SHARD_COUNT}")
    sys.exit(0 if replica_count == len(STORES) * SHARD_COUNT else 1)
