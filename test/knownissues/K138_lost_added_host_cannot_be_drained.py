"""A lost host that was added to the running cluster cannot be drained after a coordinator failover.

The control has no failover.
"""

import sys
import time

from ops_cluster import IS_CONTROL, OpsCluster

with OpsCluster(replica_count=1) as cluster:
    cluster.add_host("graph", "graph-added", shards=[0])
    cluster.add_host("graph", "graph-spare")
    time.sleep(2)
    cluster.kill_nodes("graph-added", erases_data=True)
    if not IS_CONTROL:
        cluster.kill_nodes(cluster.get_leader()["node"])
    time.sleep(4)
    status, output = cluster.run_command("shards", "drain", "graph-added", "--to", "graph-spare")
    print(f"drain exits with {status}: {output!r}")
    sys.exit(int(status != 0))
