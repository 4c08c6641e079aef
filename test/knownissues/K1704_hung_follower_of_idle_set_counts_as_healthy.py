"""A follower whose fsync hangs still counts as healthy while its set is idle, so a permitted restart stops appends.

Promise: OPS-6, MON-5; docs/operations.md, Restarts and upgrades.
Bug: one follower's disk stalls, and no append arrives for 20 s. Status says that the set survives a failure, so the
other follower is restarted. Its recovery waits for the stalled one, which can no longer be demoted.
Cause: member.getStalledWriteTicks (internal/replication/member_writes.go) sees only a running write, and an idle node
has none.
--control sends appends during the 20 s, so the stall shows before the same restart.
"""

import time

from harness import IS_CONTROL, encode_field, put_node, require, wait_until
from member_cluster import MemberCluster, report_result

SYNC_STALLED_FIELD_NUMBER = 3
STALL_SECONDS = 20
RECOVERY_TIMEOUT_SECONDS = 30


def find_sequencer_leader():
    rows = [line.split() for line in cluster.run_command("status")[1].splitlines()]
    return next((row[1] for row in rows if len(row) > 2 and row[0] == "sequencer" and row[1] in cluster.nodes), None)


with MemberCluster(settings=dict(fault_injection=True)) as cluster:
    leader = wait_until(find_sequencer_leader, 10)
    require(leader, "the sequencer has no leader")
    stalled, restarted = [name for name in cluster.nodes if name.startswith("outbox") and name != leader]
    time.sleep(10)
    cluster.set_faults(stalled, encode_field(SYNC_STALLED_FIELD_NUMBER, 1))
    deadline = time.monotonic() + STALL_SECONDS
    while time.monotonic() < deadline:
        if IS_CONTROL:
            cluster.append_at(leader, [put_node("probe")])
        time.sleep(0.1)
    output = cluster.run_command("status")[1]
    print("before the restart:", next(line for line in output.splitlines() if line.startswith("outbox set 0")))
    cluster.processes[restarted].terminate()
    cluster.processes[restarted].wait()
    cluster.start_node(restarted)
    is_acknowledged = wait_until(
        lambda: cluster.append_at(leader, [put_node("probe")], timeout=4)[0] == 200, RECOVERY_TIMEOUT_SECONDS
    )
    print(cluster.run_command("status")[1].split("\nHOST")[0])
    report_result(is_acknowledged, f"an append succeeds within {RECOVERY_TIMEOUT_SECONDS} s: {is_acknowledged}")
