"""`genpin shards drain` of a host whose disk hangs never returns.

Bug: every fsync of one of two graph hosts blocks. The operator adds a host and drains the faulty one. Its first shard
disappears from status, and the others stay "releasing" for as long as the process runs. Status names no cause.

Cause: Host.removeShard (internal/store/host/placement.go) waits for the shard's blocked commit on the only goroutine
that applies directives, and publisher.listMoves (internal/coordinator/moves.go) waits for a connected host without a
timeout.

--control kills the host instead.
"""

import time

from harness import IS_CONTROL, encode_field, put_node, require, wait_until
from member_cluster import MemberCluster, report_result

FAULTY_HOST, NEW_HOST = "graph-0", "graph-new"
SYNC_STALLED_FIELD = 3
DRAIN_TIMEOUT_SECONDS = 45

with MemberCluster(
    host_count=2, shard_count=3, settings=dict(fault_injection=True, lease_ttl="4s", grant_window="1s", margin="1s")
) as cluster:
    cluster.join_node("store", NEW_HOST, ["outbox-0"], extra_arguments=["--store", "graph"])
    require(wait_until(lambda: NEW_HOST in cluster.run_command("status")[1], 20), f"{NEW_HOST} does not report")
    if IS_CONTROL:
        cluster.kill_nodes(FAULTY_HOST)
    else:
        cluster.set_faults(FAULTY_HOST, encode_field(SYNC_STALLED_FIELD, 1))
    cluster.append_visible([put_node("ann")])
    time.sleep(1)
    exit_status, _ = cluster.run_command("shards", "drain", FAULTY_HOST, timeout_seconds=DRAIN_TIMEOUT_SECONDS)
    print("\n".join(line for line in cluster.run_command("status")[1].splitlines() if line.startswith("graph")))
    report_result(
        exit_status == 0, f"the drain's exit status after {DRAIN_TIMEOUT_SECONDS} s is {exit_status}, expected 0"
    )
