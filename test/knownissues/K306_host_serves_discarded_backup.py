"""A host with two shards serves a discarded backup that is a few generations above the outbox's head.

The control's backup is more than 8 generations above the other shard, so its shard refuses reads.
"""

import sys

from ops_cluster import IS_CONTROL, OpsCluster, wait_until
from rollback import BACKUP_SETTINGS, HEAD_GENERATION, discard_history, list_backups, list_node_ids

OLD_GENERATION = 35 if IS_CONTROL else 25


def count_answers(prefix: str, has_node: bool) -> int:
    responses = [
        cluster.read({"walk": {"start_node_id": node_id}}, headers={"Grpc-Timeout": "300m"})
        for node_id in list_node_ids(prefix)
    ]
    return sum(status == 200 and ("start" in body["walk"]) == has_node for status, body in responses)


with OpsCluster(
    member_count=1, host_shard_count=2, outbox_settings={"partition_count": 1}, settings=BACKUP_SETTINGS
) as cluster:
    discard_history(cluster, OLD_GENERATION, keeps_backup=True)
    assert wait_until(lambda: max(list_backups(cluster, 1)) >= HEAD_GENERATION)
    replicas = cluster.list_names("graph")
    cluster.kill_nodes(*replicas, erases_data=True)
    _, marker = max(list_backups(cluster, 0).items())
    for path in marker.parent.glob("0*"):
        if int(path.name[:20]) < OLD_GENERATION:
            path.unlink()
    cluster.start_nodes(*replicas)
    assert wait_until(lambda: all("restored data" in cluster.read_log(name) for name in replicas))

    # Wrong answers before a replica reaches the outbox are K292, so count them only after the halt.
    assert wait_until(lambda: "disk problem" in cluster.run_command("status")[1])
    wait_until(lambda: count_answers("old", has_node=True) > 0, timeout=5)
    discarded_count, missing_count = count_answers("old", has_node=True), count_answers("right", has_node=False)
    print(f"{discarded_count} reads have a discarded node, and {missing_count} lack an acknowledged one")
    sys.exit(int(discarded_count + missing_count > 0))
