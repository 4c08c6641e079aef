"""K464: a gateway that keeps running through a rollback names values by the schema that it fetched for a lease.

--control leaves out the leased read.
"""

import shutil
import signal
import sys
import time
from pathlib import Path

from ops_cluster import IS_CONTROL, OpsCluster, wait_until

PROBE = {"walk": {"start_node_id": "probe"}}
FEATURES = {"features": {"entity_id": "e"}}


def add_column(cluster: OpsCluster, name: str) -> None:
    extension = {"feature_groups": [{"name": "g", "columns": [{"name": name, "type": "COLUMN_TYPE_INT64"}]}]}
    assert wait_until(lambda: cluster.call("gateway-0", "/v1/schema", extension)[0] == 200)


def put_row(cluster: OpsCluster, **values: int) -> None:
    cluster.append_visible([{"put_features": {"entity_id": "e", "group": "g", "values": values}}])


with OpsCluster(gateway_count=2) as cluster:
    root = Path(cluster.directory)
    stores = cluster.list_names("feature", "graph", "document")
    coordinators = cluster.list_names("coordinator")
    other_names = [name for name in cluster.nodes if name != "gateway-1"]
    add_column(cluster, "v")
    put_row(cluster, v=1)
    time.sleep(1)
    for process in cluster.processes.values():
        process.send_signal(signal.SIGSTOP)
    for name in ("data", "backups"):
        shutil.copytree(root / name, root / f"{name}-old")
    for name in other_names:
        cluster.processes[name].send_signal(signal.SIGCONT)

    # gateway-1 stays paused, and the restart discards the publications that are queued for it.
    cluster.kill_nodes(*coordinators)
    cluster.start_nodes(*coordinators)
    assert wait_until(lambda: cluster.read(PROBE)[0] == 200)
    time.sleep(3)
    add_column(cluster, "first")
    for _ in range(12):
        put_row(cluster, v=2, first=42)
    lease_token = cluster.read(PROBE)[1]["lease_token"]
    time.sleep(2)
    cluster.kill_nodes(*coordinators, *cluster.list_names("outbox"), *stores)
    cluster.start_nodes(*stores)
    cluster.processes["gateway-1"].send_signal(signal.SIGCONT)
    time.sleep(5)
    if not IS_CONTROL:
        assert cluster.call("gateway-1", "/v1/context", FEATURES | {"lease_token": lease_token})[0] == 200

    cluster.kill_nodes("gateway-0", *stores)
    for name in ("data", "backups"):
        (root / name).rename(root / f"{name}-new")
        (root / f"{name}-old").rename(root / name)
    cluster.start_nodes(*other_names)
    add_column(cluster, "second")
    cluster.wait_until_serving()
    put_row(cluster, v=3, second=7)
    assert wait_until(lambda: cluster.call("gateway-1", "/v1/context", FEATURES)[0] == 200)
    features = cluster.call("gateway-1", "/v1/context", FEATURES)[1]["features"]
    print(f"a row that was written with the column second reads {features}")
    sys.exit("first" in str(features))
