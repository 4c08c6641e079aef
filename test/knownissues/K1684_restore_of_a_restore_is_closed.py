"""A restore of a restored cluster to a time before its own restore gives a cluster that is "in its initial load".

Promise: the restored cluster has the state of one generation, and serves once every shard has it.
Bug: an operator restores a cluster, sees that the bad write is still there, and restores the new cluster to an earlier time.
The command says to finish an initial load that ended long before, and every read gets CLUSTER_CLOSED until `genpin open`.
Cause: copier.copySegment sets OpenGeneration of every copied cut to 0, and newManifest takes that for a closed cluster.
--control restores the first cluster to the same time.
"""

import datetime
import sys
import time

from harness import IS_CONTROL, get_reason, require
from site_cluster import Cluster


def write_nodes(cluster, duration_seconds):
    for index in range(duration_seconds * 10):
        require(
            cluster.append_events([{"put_node": {"id": f"node-{index}", "type": "device"}}])[0] == 200,
            "an append failed",
        )
        time.sleep(0.1)


def restore_cluster(cluster, source_id, new_id, *flags):
    time.sleep(4)
    cluster.discard_cluster(new_id)
    status, output = cluster.run_command("restore", "--from", source_id, *flags)
    require(status == 0, output)
    cluster.start_nodes()
    return output


with Cluster() as cluster:
    cluster.start_nodes()
    require(cluster.wait_until_serving(), "the cluster does not serve")
    write_nodes(cluster, 2)
    target_time = datetime.datetime.now(datetime.UTC).isoformat()
    write_nodes(cluster, 2)
    restore_cluster(cluster, "first", "second")
    require(cluster.wait_until_serving(), "the first restored cluster does not serve")
    print(restore_cluster(cluster, "first" if IS_CONTROL else "second", "third", "--at", target_time))
    cluster.wait_until_serving(15)
    reason = get_reason(*cluster.read_context({"walk": {"start_node_id": "node-0"}}))
    print(f"a read of the restored cluster got {reason}, expected ok")
    sys.exit(0 if reason == "ok" else 1)
