"""A restored cluster accepts the name of an ended backfill, so an old export can overwrite newer writes.

The control does not restore the cluster.
"""

import sys

from harness import get_reason, put_node
from ops_cluster import IS_CONTROL, OpsCluster, wait_until

BEGIN_REQUEST = {"store": "STORE_GRAPH", "name": "export"}

with OpsCluster(member_count=1, replica_count=1) as cluster:
    status, backfill = cluster.call("outbox-0", "/v1/backfills/begin", BEGIN_REQUEST)
    assert status == 200, backfill
    status, body = cluster.call(
        "outbox-0", "/v1/backfills/end", {"store": "STORE_GRAPH", "begin_generation": backfill["begin_generation"]}
    )
    assert status == 200, body
    generation = int(cluster.append([put_node("customer")])[1]["generation"])

    def get_archived_generation() -> float:
        lines = cluster.call("outbox-0", "/metrics")[1].decode().splitlines()
        return next(float(line.split()[1]) for line in lines if line.startswith("genpin_outbox_archived_generation "))

    assert wait_until(lambda: get_archived_generation() >= generation)
    if not IS_CONTROL:
        status, output = cluster.restore_cluster()
        assert status == 0, output
    reason = get_reason(*cluster.call("outbox-0", "/v1/backfills/begin", BEGIN_REQUEST))
    print(f"the second begin: expected BACKFILL_ENDED, got {reason}")
    sys.exit(int(reason != "BACKFILL_ENDED"))
