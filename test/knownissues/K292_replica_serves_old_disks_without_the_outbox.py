"""A replica that has generations of old disks serves them while it cannot reach the outbox.

The control gives that replica its right disk back too.
"""

import shutil
import sys
from pathlib import Path

from harness import put_node
from ops_cluster import IS_CONTROL, OpsCluster, wait_until

REPLICA = "graph-0-0"


def start_nodes(*names: str) -> None:
    for name in names:
        cluster.start_node(name)


def append_until(node_id: str, generation: int) -> None:
    while int(cluster.append_visible([put_node(node_id)])["generation"]) < generation:
        pass


def read_node(node_id: str) -> tuple[int, dict]:
    return cluster.read({"walk": {"start_node_id": node_id}, "max_staleness": "60s"}, timeout=3)


with OpsCluster(member_count=1, replica_count=1) as cluster:
    root = Path(cluster.directory)
    cluster.kill_nodes(*cluster.nodes)
    shutil.copytree(root / "data", root / "snapshot")
    start_nodes(*cluster.nodes)
    cluster.wait_until_serving()
    append_until("right", 20)
    cluster.kill_nodes(*cluster.nodes)

    # All disks are rolled back, and the backup location lacks its mount.
    (root / "data").rename(root / "right")
    (root / "snapshot").rename(root / "data")
    (root / "backups").rename(root / "volume")
    start_nodes(*cluster.nodes)
    cluster.wait_until_serving()
    append_until("old", 20)
    cluster.kill_nodes(*cluster.nodes)

    (root / "data").rename(root / "old")
    (root / "right").rename(root / "data")
    shutil.rmtree(root / "backups")
    (root / "volume").rename(root / "backups")
    if not IS_CONTROL:
        shutil.rmtree(root / "data" / REPLICA)
        (root / "old" / REPLICA).rename(root / "data" / REPLICA)
    start_nodes(*(cluster.nodes.keys() - {REPLICA}))
    assert wait_until(lambda: cluster.read({"features": {"entity_id": "any"}})[0] == 200)
    cluster.kill_nodes("outbox-0")
    start_nodes(REPLICA)

    wait_until(lambda: read_node("old")[0] == 200, timeout=15)
    status, body = read_node("old")
    has_old_node = status == 200 and "start" in body["walk"]
    print(f"the read has status {status}; it has the node that only the old disks had: {has_old_node}")
    sys.exit(int(has_old_node))
