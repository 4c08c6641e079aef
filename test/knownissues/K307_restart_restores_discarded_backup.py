"""After a restart of all nodes, a shard without disks restores a discarded backup, which halts the outbox.

The control leaves out that backup.
"""

import sys

from harness import get_reason, put_node
from ops_cluster import IS_CONTROL, OpsCluster, wait_until
from rollback import BACKUP_SETTINGS, discard_history


def has_restored_shard() -> bool:
    return any("restored data" in cluster.read_log(name) for name in cluster.list_names("graph"))


def append_probe() -> str:
    return get_reason(*cluster.append([put_node("probe")], timeout=3))


with OpsCluster(member_count=1, outbox_settings={"partition_count": 1}, settings=BACKUP_SETTINGS) as cluster:
    discard_history(cluster, old_generation=25, keeps_backup=not IS_CONTROL)
    cluster.kill_nodes(*cluster.nodes)
    cluster.kill_nodes(*cluster.list_names("graph"), erases_data=True)
    cluster.start_nodes(*cluster.list_names("coordinator", "gateway", "graph"))
    wait_until(has_restored_shard, timeout=5)
    cluster.start_nodes(*cluster.list_names("outbox", "feature", "document"))

    is_halted = wait_until(lambda: "disk problem" in cluster.run_command("status")[1], timeout=7)
    reason = append_probe()
    print(f"status shows a disk problem: {is_halted}; the append's result is {reason}")
    sys.exit(int(reason != "ok"))
