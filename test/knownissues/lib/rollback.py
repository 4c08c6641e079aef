"""Rollbacks that leave two histories: a discarded one with the nodes "old*", and a valid one with "right*"."""

import shutil
from pathlib import Path

from harness import put_node
from ops_cluster import OpsCluster, wait_until

HEAD_GENERATION = 20
BACKUP_SETTINGS = {"checkpoint": {"interval": "20s"}}


def list_node_ids(prefix: str) -> list[str]:
    """Returns prefix itself and enough other ids to span two shards."""
    return [prefix, *(f"{prefix}{index}" for index in range(10))]


def append_until(cluster: OpsCluster, prefix: str, generation: int) -> None:
    events = [put_node(node_id) for node_id in list_node_ids(prefix)]
    while int(cluster.append_visible(events)["generation"]) < generation:
        pass


def start_and_append(cluster: OpsCluster, prefix: str, generation: int) -> None:
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_serving()
    append_until(cluster, prefix, generation)


def replace_directory(target: Path, source: Path) -> None:
    shutil.rmtree(target)
    source.rename(target)


def run_and_undo_rollback(cluster: OpsCluster, old_generation: int) -> None:
    """Leaves all nodes stopped at HEAD_GENERATION, and saves disks at old_generation for install_old_disk."""
    root = Path(cluster.directory)
    cluster.kill_nodes(*cluster.nodes)
    shutil.copytree(root / "data", root / "snapshot")
    start_and_append(cluster, "right", HEAD_GENERATION)
    cluster.kill_nodes(*cluster.nodes)

    # All disks are rolled back, and the backup location lacks its mount.
    (root / "data").rename(root / "right")
    (root / "snapshot").rename(root / "data")
    (root / "backups").rename(root / "volume")
    start_and_append(cluster, "old", old_generation)
    cluster.kill_nodes(*cluster.nodes)

    (root / "data").rename(root / "old")
    (root / "right").rename(root / "data")
    replace_directory(root / "backups", root / "volume")


def install_old_disk(cluster: OpsCluster, name: str) -> None:
    replace_directory(Path(cluster.directory, "data", name), Path(cluster.directory, "old", name))


def list_backups(cluster: OpsCluster, shard: int) -> dict[int, Path]:
    """Maps the generation of each verified backup of a graph shard to its marker file."""
    paths = Path(cluster.directory).glob(f"backups/repro/graph-{shard}/*/*.verified")
    return {int(path.name[:20]): path for path in paths}


def wait_for_backups(cluster: OpsCluster, generation: int) -> None:
    shards = range(cluster.config["stores"]["graph"]["shard_count"])
    assert wait_until(lambda: all(max(list_backups(cluster, shard), default=-1) >= generation for shard in shards))


def discard_history(cluster: OpsCluster, old_generation: int, keeps_backup: bool) -> None:
    """Runs to old_generation, rolls back all disks and the backup location, and runs to HEAD_GENERATION.

    With keeps_backup, the location keeps the discarded backup of graph shard 0, but no discarded archive segment.
    """
    root = Path(cluster.directory)
    wait_for_backups(cluster, 1)
    cluster.kill_nodes(*cluster.nodes)
    shutil.copytree(root / "data", root / "snapshot")
    shutil.copytree(root / "backups", root / "volume")
    start_and_append(cluster, "old", old_generation)
    wait_for_backups(cluster, old_generation)
    cluster.kill_nodes(*cluster.nodes)

    if keeps_backup:
        _, marker = max(list_backups(cluster, 0).items())
        for path in (marker, marker.with_suffix(".checkpoint")):
            shutil.copy(path, root / "volume" / path.relative_to(root / "backups"))
    replace_directory(root / "data", root / "snapshot")
    replace_directory(root / "backups", root / "volume")
    start_and_append(cluster, "right", HEAD_GENERATION)
