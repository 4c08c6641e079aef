"""Half a second of a full disk on a shard's only replica ends every named snapshot.

--control gives each shard a second replica.
"""

import threading
import time

from harness import IS_CONTROL, encode_field, put_node, require
from member_cluster import MemberCluster, report_result

DISK_FULL_FIELD = 2
SETTINGS = dict(fault_injection=True, lease_ttl="3s", grant_window="1s", margin="1s")
is_done = threading.Event()


def write_nodes():
    while not is_done.wait(0.05):
        cluster.append([put_node("ann", time=str(time.monotonic()))])


with MemberCluster(outbox_count=1, coordinator_count=1, host_count=1 + IS_CONTROL, settings=SETTINGS) as cluster:
    writer = threading.Thread(target=write_nodes)
    writer.start()
    time.sleep(2)
    exit_status, output = cluster.run_command("snapshot", "create", "campaign", "--ttl", "10m")
    time.sleep(8)
    cluster.set_faults("graph-0", encode_field(DISK_FULL_FIELD, 1))
    time.sleep(0.5)
    cluster.set_faults("graph-0", b"\x08\x01")
    time.sleep(3)
    is_done.set()
    writer.join()
    require(exit_status == 0, output)
    listing = cluster.run_command("snapshot", "list")[1].strip()
    report_result("may take it to" not in listing, listing)
