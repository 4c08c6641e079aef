"""A restore discards what set 0 acknowledged in the 2 s after outbox set 1 was lost with a write that it had not archived.

The control loses set 1 together with the rest, after the same appends.
"""

import sys
import time

from harness import put_node
from ops_cluster import IS_CONTROL, OpsCluster

with OpsCluster(set_count=2, replica_count=1, outbox_settings={"partition_count": 2}) as cluster:
    epochs = {}
    for name in "abcdef":
        status, body = cluster.call("outbox-0", "/v1/streams/open", {"stream": name})
        assert status == 200, body
        epochs[name] = body.get("state", body)
    stream, state = next((name, state) for name, state in epochs.items() if not state.get("partition"))
    time.sleep(5)
    other = next(name for name, state in epochs.items() if state.get("partition"))
    status, body = cluster.call(
        "outbox-0",
        "/v1/append",
        {
            "stream": other,
            "epoch": epochs[other]["epoch"],
            "first_sequence": 1,
            "transactions": [{"events": [put_node("unarchived")]}],
        },
    )
    assert status == 200, body
    if not IS_CONTROL:
        cluster.kill_nodes("outbox-3", "outbox-4", "outbox-5", erases_data=True)
    acknowledged = []
    for sequence in range(1, 21):
        status, body = cluster.call(
            "outbox-0",
            "/v1/append",
            {
                "stream": stream,
                "epoch": state["epoch"],
                "first_sequence": sequence,
                "transactions": [{"events": [put_node(f"customer-{sequence}")]}],
            },
            timeout=5,
        )
        if status != 200:
            break
        acknowledged.append(f"customer-{sequence}")
        last_generation = body["generation"]
        time.sleep(1)
    time.sleep(12)
    metrics = cluster.call("outbox-0", "/metrics")[1].decode().splitlines()
    print(
        "last receipt:",
        acknowledged and last_generation,
        [line for line in metrics if line.startswith("genpin_outbox_archive")],
    )
    status, output = cluster.restore_cluster()
    assert status == 0, output
    print(next(line for line in output.splitlines() if line.startswith("Generation")))
    lost = [node_id for node_id in acknowledged if not cluster.has_node(node_id)]
    print(
        f"{len(lost)} of {len(acknowledged)} writes are lost; they were acknowledged over 12 s before the nodes were stopped"
    )
    sys.exit(int(bool(lost)))
