"""A read on a valid lease fails while only the outbox is on old disks.

The control restarts the outbox on its own disks.
"""

import shutil
import sys
from pathlib import Path

from harness import get_reason
from ops_cluster import IS_CONTROL, OpsCluster, wait_until
from rollback import HEAD_GENERATION, append_until, install_old_disk

REQUEST = {"walk": {"start_node_id": "right"}}


def read_with_lease(token: str) -> str:
    return get_reason(*cluster.read({**REQUEST, "lease_token": token}, headers={"Grpc-Timeout": "2S"}))


with OpsCluster(member_count=1) as cluster:
    root = Path(cluster.directory)
    cluster.kill_nodes("outbox-0")
    shutil.copytree(root / "data" / "outbox-0", root / "old" / "outbox-0")
    cluster.start_nodes("outbox-0")
    cluster.wait_until_serving()
    append_until(cluster, "right", HEAD_GENERATION)
    lease_token = cluster.read(REQUEST)[1]["lease_token"]

    cluster.kill_nodes("outbox-0")
    if not IS_CONTROL:
        install_old_disk(cluster, "outbox-0")
    cluster.start_nodes("outbox-0")

    wait_until(lambda: read_with_lease(lease_token) != "ok", timeout=8)
    reason = read_with_lease(lease_token)
    print(f"the leased read's result is {reason}")
    sys.exit(int(reason != "ok"))
