"""K461: genpin_outbox_archived_generation rises after one shard's backups are lost, although nothing can be restored.

--control deletes no backup.
"""

import re
import shutil
import sys
import time
from pathlib import Path

from harness import put_node
from ops_cluster import IS_CONTROL, OpsCluster


def get_archived_generation(cluster: OpsCluster) -> int:
    text = cluster.call(cluster.list_names("outbox")[0], "/metrics", timeout=5)[1].decode()
    return int(float(re.findall(r"^genpin_outbox_archived_generation (\S+)$", text, re.MULTILINE)[0]))


def append_events(cluster: OpsCluster, duration_seconds: float, payload_bytes: int = 0) -> None:
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        cluster.append(
            [put_node("n", payload="x" * payload_bytes), {"delete_features": {"entity_id": "e", "group": "g"}}]
        )
        time.sleep(0.1)


with OpsCluster(replica_count=1, member_count=1, settings={"checkpoint": {"interval": "5s"}}) as cluster:
    cluster.extend_schema({"feature_groups": [{"name": "g", "columns": [{"name": "s", "type": "COLUMN_TYPE_STRING"}]}]})
    # The payload makes the outbox trim its log and its archive.
    append_events(cluster, 45, 2_000_000)
    # With the default interval, no new backup replaces the deleted ones.
    cluster.config["checkpoint"]["interval"] = "1h"
    cluster.write_config()
    stores = cluster.list_names("feature", "graph", "document")
    cluster.kill_nodes(*stores)
    cluster.start_nodes(*stores)
    append_events(cluster, 15)
    if not IS_CONTROL:
        for path in list(Path(cluster.directory, "backups").rglob("*feature*")):
            shutil.rmtree(path, ignore_errors=True)
    append_events(cluster, 24)
    archived_generation = get_archived_generation(cluster)
    exit_status, _ = cluster.restore_cluster()
    print(f"the gauge is {archived_generation}, and the restore exits with {exit_status}")
    sys.exit(exit_status != 0 and archived_generation > 0)
