"""The outbox halts again after the remedy that `genpin status` prints for a replica that is ahead.

The control also restarts the coordinators.
"""

import sys

from harness import get_reason, put_node
from ops_cluster import IS_CONTROL, OpsCluster, wait_until
from rollback import install_old_disk, run_and_undo_rollback

REPLICA = "graph-0-0"


def is_remedy_printed() -> bool:
    return "remove that peer's data" in cluster.run_command("status")[1]


with OpsCluster(member_count=1, outbox_settings={"partition_count": 1}) as cluster:
    run_and_undo_rollback(cluster, old_generation=25)
    install_old_disk(cluster, REPLICA)
    cluster.start_nodes(*(cluster.nodes.keys() - {REPLICA}))
    assert wait_until(lambda: cluster.read({"walk": {"start_node_id": "right"}})[0] == 200)
    cluster.start_nodes(REPLICA)
    assert wait_until(is_remedy_printed)

    cluster.kill_nodes(REPLICA, erases_data=True)
    cluster.start_nodes(REPLICA)
    wait_until(lambda: "restored data" in cluster.read_log(REPLICA), timeout=3)
    names = cluster.list_names("outbox", "coordinator") if IS_CONTROL else cluster.list_names("outbox")
    cluster.kill_nodes(*names)
    cluster.start_nodes(*names)

    is_halted = wait_until(is_remedy_printed, timeout=5)
    reason = get_reason(*cluster.append([put_node("probe")], timeout=5))
    print(f"status prints the remedy again: {is_halted}; the append's result is {reason}")
    sys.exit(int(reason != "ok"))
