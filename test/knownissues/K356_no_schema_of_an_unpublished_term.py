"""On healthy disks, no replica supplies the schema while the outbox is down and the replicas' newest term is unpublished.

In the control, the sequencer has no election.
"""

import sys
import time

from harness import get_reason, put_node
from ops_cluster import IS_CONTROL, OpsCluster, wait_until

REQUEST = {"features": {"entity_id": "e"}}
with OpsCluster() as cluster:
    cluster.extend_schema({"feature_groups": [{"name": "g", "columns": [{"name": "v", "type": "COLUMN_TYPE_INT64"}]}]})
    cluster.append_visible([{"put_features": {"entity_id": "e", "group": "g", "values": {"v": 1}}}])
    lease = cluster.read(REQUEST)[1]["lease_token"]
    outbox = cluster.list_names("outbox")
    cluster.kill_nodes(*cluster.list_names("document"))
    if not IS_CONTROL:
        cluster.kill_nodes(*outbox)
        cluster.start_nodes(*outbox)
    assert wait_until(lambda: cluster.append([put_node("unpublished")])[0] == 200)
    time.sleep(1)
    restarted = cluster.list_names("feature", "graph", "gateway")
    cluster.kill_nodes(*outbox, *restarted)
    cluster.start_nodes(*restarted)
    time.sleep(5)
    results = [
        cluster.read(request)
        for request in (REQUEST, REQUEST | {"lease_token": lease}, {"walk": {"start_node_id": "probe"}})
    ]
    for kind, (status, body) in zip(("default feature", "leased feature", "walk"), results, strict=True):
        print(kind, "read:", get_reason(status, body), body.get("message", ""))
    sys.exit(int(any(status != 200 for status, _ in results)))
