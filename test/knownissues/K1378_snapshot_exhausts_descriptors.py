"""Under a named snapshot, a disk host runs out of file descriptors, and exits at each start.

Bug: the disk engine writes a history segment for each shard at each flush, never merges those, and keeps every segment
open. Under a named snapshot they accumulate until the host reaches its limit of open files, with a few MiB of history.
The host then exits, and again after each start, as do all its siblings with the same shards.

The systemd unit allows 65,536 files, which 48 shards reach with 1,365 flushes. To be short, this script allows 2,048,
and lowers checkpoint.log_size. Without a snapshot, steady updates keep about 75 files open for each shard.

Cause: mvcc.DiskEngine holds a descriptor for each segment of its view, and history segments are only deleted, once the
floor has passed them. coordinator.findHighestHistoryUsage counts only their bytes. Shard.Run ends the host at EMFILE.

--control creates no snapshot.
"""

import contextlib
import os
import random
import resource
import sys
import time

from harness import IS_CONTROL, put_node, require, wait_until
from host_cluster import HostCluster

HOST, MAX_OPEN_FILES = "graph-0-0", 2048


def run_updates(cluster, seconds):
    """Return the highest number of open files of HOST, once it has exited or after seconds."""
    deadline, peak_count = time.monotonic() + seconds, 0
    while time.monotonic() < deadline and not cluster.list_exited_nodes():
        cluster.append([put_node(f"customer-{index}", score=random.random()) for index in range(200)])
        with contextlib.suppress(OSError):
            peak_count = max(peak_count, len(os.listdir(f"/proc/{cluster.processes[HOST].pid}/fd")))
        time.sleep(0.1)
    return peak_count


resource.setrlimit(resource.RLIMIT_NOFILE, (MAX_OPEN_FILES, MAX_OPEN_FILES))
settings = dict(lease_ttl="2s", grant_window="1s", margin="1s", checkpoint=dict(log_size="8KiB"))
with HostCluster(shard_count=12, settings=settings, store_settings=dict(engine="disk")) as cluster:
    if not IS_CONTROL:
        lease_token = cluster.read({"walk": {"start_node_id": "probe"}})[1]["lease_token"]
        require(
            wait_until(
                lambda: (
                    cluster.call(
                        "gateway-0", "/v1/snapshots", {"name": "campaign", "lease_token": lease_token, "ttl": "3600s"}
                    )[0]
                    == 200
                ),
                3,
            ),
            "the snapshot was refused",
        )
    peak_count = run_updates(cluster, 100)
    if not cluster.list_exited_nodes():
        print(f"{HOST} had at most {peak_count} open files, and keeps running")
        sys.exit(0)
    print(cluster.read_log(HOST).splitlines()[-1])
    exit_count = 1
    for _ in range(2):
        cluster.start_node(HOST)
        run_updates(cluster, 15)
        if not cluster.list_exited_nodes():
            break
        exit_count += 1
        print(cluster.read_log(HOST).splitlines()[-1])
    print(cluster.run_command("snapshot", "list")[1])
    print(f"{HOST} exited {exit_count} times with up to {peak_count} open files, expected 0 times")
    sys.exit(1)
