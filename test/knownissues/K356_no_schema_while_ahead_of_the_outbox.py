"""A restarted gateway gets no schema while the outbox is on old disks and all running replicas are above the published generation.

The control keeps the right disks of the outbox.
"""

import shutil
import sys
import time
from pathlib import Path

from harness import get_reason
from ops_cluster import IS_CONTROL, OpsCluster

with OpsCluster(host_shard_count=2) as cluster:
    root, outbox_names = Path(cluster.directory), cluster.list_names("outbox")
    cluster.extend_schema({"feature_groups": [{"name": "g", "columns": [{"name": "v", "type": "COLUMN_TYPE_INT64"}]}]})
    cluster.kill_nodes(*outbox_names)
    for name in outbox_names:
        shutil.copytree(root / "data" / name, root / "old" / name)
    cluster.start_nodes(*outbox_names)
    cluster.wait_until_serving()
    events = [{"put_features": {"entity_id": "e", "group": "g", "values": {"v": 1}}}]
    cluster.append_visible(events)
    cluster.kill_nodes(*cluster.list_names("document"))
    cluster.append(events)
    time.sleep(0.5)
    request = {"features": {"entity_id": "e"}}
    request["lease_token"] = cluster.read(request)[1]["lease_token"]
    cluster.kill_nodes(*outbox_names, erases_data=not IS_CONTROL)
    for name in [] if IS_CONTROL else outbox_names:
        (root / "old" / name).rename(root / "data" / name)
    cluster.start_nodes(*outbox_names)
    time.sleep(3)
    print("before the gateway's restart:", get_reason(*cluster.read(request)))
    cluster.kill_nodes("gateway-0")
    cluster.start_node("gateway-0")
    time.sleep(2)
    status, body = cluster.read(request)
    print("after it:", get_reason(status, body), body.get("message", ""))
    sys.exit(int(status != 200))
