"""A replica that has generations of old disks serves them while it cannot reach the outbox.

The control gives that replica its right disk back too.
"""

import sys

from ops_cluster import IS_CONTROL, OpsCluster, wait_until
from rollback import install_old_disk, run_and_undo_rollback

REPLICA = "graph-0-0"


def read_node(node_id: str) -> tuple[int, dict]:
    return cluster.read({"walk": {"start_node_id": node_id}, "max_staleness": "60s"}, timeout=3)


with OpsCluster(member_count=1, replica_count=1) as cluster:
    run_and_undo_rollback(cluster, old_generation=20)
    if not IS_CONTROL:
        install_old_disk(cluster, REPLICA)
    cluster.start_nodes(*(cluster.nodes.keys() - {REPLICA}))
    assert wait_until(lambda: cluster.read({"features": {"entity_id": "any"}})[0] == 200)
    cluster.kill_nodes("outbox-0")
    cluster.start_nodes(REPLICA)

    wait_until(lambda: read_node("old")[0] == 200, timeout=15)
    status, body = read_node("old")
    has_old_node = status == 200 and "start" in body["walk"]
    print(f"the read has status {status}; it has the node that only the old disks had: {has_old_node}")
    sys.exit(int(has_old_node))
