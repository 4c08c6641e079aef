"""After an outage whose backlog exceeds twice history_budget, publication pauses for a retention window.

The control has a backlog of half the budget.
"""

import sys

from harness import put_node
from ops_cluster import IS_CONTROL, OpsCluster, wait_until

BUDGET_MIB, ROW_COUNT, ROW_BYTES = 32, 200, 5000
events = [put_node(f"n{index}", text="x" * ROW_BYTES) for index in range(ROW_COUNT)]

with OpsCluster(member_count=1, replica_count=1, store_settings={"history_budget": f"{BUDGET_MIB}MiB"}) as cluster:
    cluster.kill_nodes("feature-0-0")
    for _ in range(int((0.5 if IS_CONTROL else 5) * BUDGET_MIB * 2**20 / (ROW_COUNT * ROW_BYTES))):
        assert cluster.append(events)[0] == 200
    cluster.start_node("feature-0-0")
    request = {"walk": {"start_node_id": "n0"}, "session_token": cluster.append(events)[1]["session_token"]}
    is_visible = wait_until(lambda: cluster.read(request)[0] == 200, timeout=20)
    print(f"a write after the repair is visible within 20 s: {is_visible}")
    sys.exit(int(not is_visible))
