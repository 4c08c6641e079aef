"""While one replica has a full disk, a short restart of its sibling ends every named snapshot.

Promise: SNAP-1 and SNAP-3 (a snapshot fails only above its limit of history).
Bug: graph-1 has a full disk, and graph-0 has room and is restarted. The snapshot fails with a few KiB of history.
--coordinator restarts the coordinator instead, up to 8 times.
Cause: progress.listSnapshotUsages (internal/coordinator/snapshots.go) counts only connected replicas in hasRoom.
--control restarts nothing.
"""

import sys
import time

from harness import IS_CONTROL, encode_field, put_node, require
from member_cluster import MemberCluster, report_result

DISK_FULL_FIELD = 2
SETTINGS = dict(fault_injection=True, lease_ttl="3s", grant_window="1s", margin="1s")


def write_for(duration_seconds):
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        cluster.append([put_node("ann", time=str(time.monotonic()))])
        time.sleep(0.2)


def list_snapshots():
    return cluster.run_command("snapshot", "list")[1].strip()


with MemberCluster(outbox_count=1, coordinator_count=1, host_count=2, settings=SETTINGS) as cluster:
    write_for(2)
    exit_status, output = cluster.run_command("snapshot", "create", "campaign", "--ttl", "10m")
    require(exit_status == 0, output)
    write_for(8)
    cluster.set_faults("graph-1", encode_field(DISK_FULL_FIELD, 1))
    write_for(3)
    require("may take it to" not in list_snapshots(), "the snapshot has failed before the restart")
    name, restart_count = ("coordinator-0", 8) if "--coordinator" in sys.argv else ("graph-0", 1)
    for _ in range(0 if IS_CONTROL else restart_count):
        cluster.processes[name].terminate()
        cluster.processes[name].wait()
        time.sleep(2)
        cluster.start_node(name)
        write_for(3)
        if "may take it to" in list_snapshots():
            break
    cluster.set_faults("graph-1", b"")
    write_for(3)
    listing = list_snapshots()
    require("campaign" in listing, listing)
    report_result("may take it to" not in listing, listing)
