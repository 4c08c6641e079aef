"""While a store is behind, a deleted stream's outdated items are served as fresh after a coordinator's restart.

Promise: P9, SOURCE-6, SOURCE-2.
Bug: a stream lags, and the graph host works off a backlog. The producer deletes its items, and the stream is deleted.
The coordinator restarts before that is published. The generations from before the delete then give the outdated
contract to default reads, beside fresh usage. --reopen opens a stream of the same name without the group, instead of
the restart.
Cause: only followedSource.endHead, in a coordinator's memory, keeps a deleted stream for the earlier generations. A
restart loses it, and sourceTracker.takeOverSource replaces it by a new stream of that name.
--control deletes the stream too, but neither restarts the coordinator nor opens the stream again.
"""

import itertools
import signal
import sys
import time

from harness import IS_CONTROL, get_reason, put_node, require, wait_until
from member_cluster import MemberCluster, report_result

QUERY = {"features": {"entity_id": "ann", "groups": ["contract", "usage"]}}
LAG_SECONDS, MAX_STALENESS_SECONDS = 20, 15
BACKLOG_BATCH_COUNT = 100
checkpoint_sequences = itertools.count(1)


def call_outbox(path, body):
    status, response = cluster.call("outbox-0", path, body)
    require(status == 200, response)
    return response


def run_producer(groups, event):
    """Open the stream with groups as its write set, append event, and report markers."""
    declaration = {"stream": "crm", "follows_source": True, "write_set": {"feature_groups": groups}}
    state = call_outbox("/v1/streams/open", declaration)
    request = {"stream": "crm", "epoch": state["epoch"], "first_sequence": int(state["next_sequence"])}
    call_outbox("/v1/append", request | {"transactions": [{"events": [event]}]})
    request["first_sequence"] += 1
    for _ in range(3):
        time.sleep(0.2)
        marker = next(iter(call_outbox("/v1/source-marker", {}).values()))
        call_outbox(
            "/v1/append", request | {"source_marker": marker, "checkpoint_sequence": next(checkpoint_sequences)}
        )


def put_row(group, value):
    return {"put_features": {"entity_id": "ann", "group": group, "values": {"value": value}}}


def read_values(**options):
    """Return the values by group and the staleness, or no values and the error's reason."""
    status, body = cluster.read(QUERY | options, headers={"Grpc-Timeout": "500m"})
    if status != 200:
        return {}, get_reason(status, body)
    return {group["name"]: group["values"]["value"] for group in body.get("features", [])}, body.get("staleness")


with MemberCluster(outbox_count=1, coordinator_count=1) as cluster:
    columns = [{"name": "value", "type": "COLUMN_TYPE_STRING"}]
    cluster.extend_schema(
        {"feature_groups": [{"name": name, "columns": columns} for name in ("contract", "profile", "usage")]}
    )
    run_producer(["contract", "profile"], put_row("contract", "active"))
    marker_time = time.monotonic()
    require(wait_until(lambda: read_values()[0], 4), "the contract is not readable")
    time.sleep(LAG_SECONDS)
    require(read_values()[1] == "SOURCE_LAGGING", "the stream does not lag")

    slow_host = cluster.processes["graph-0"]
    slow_host.send_signal(signal.SIGSTOP)
    require(cluster.append([put_row("usage", "fresh")])[0] == 200, "an append failed")
    for batch in range(BACKLOG_BATCH_COUNT):
        events = [put_node(f"device-{batch}-{index}", note="x" * 200) for index in range(2000)]
        require(cluster.append(events)[0] == 200, "an append failed")
    deletion = {"delete_features": {"entity_id": "ann", "group": "contract"}}
    require(cluster.append([deletion])[0] == 200, "the delete failed")
    exit_status, output = cluster.run_command("stream", "delete", "crm")
    require(exit_status == 0, output)
    time.sleep(0.5)
    if not IS_CONTROL and "--reopen" in sys.argv:
        run_producer(["profile"], put_row("profile", "new"))
    elif not IS_CONTROL:
        cluster.kill_nodes("coordinator-0")
        cluster.start_node("coordinator-0")
        time.sleep(2)
    violations = {}
    for _ in range(50):
        # The graph host is slow, so publication passes through the generations of its backlog.
        slow_host.send_signal(signal.SIGCONT)
        time.sleep(0.02)
        slow_host.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        for name, options in (("default", {}), ("bounded", {"max_staleness": f"{MAX_STALENESS_SECONDS}s"})):
            values, staleness = read_values(**options)
            if "contract" in values:
                age_seconds = time.monotonic() - marker_time
                violations[name] = (
                    f"a {name} read got {values}, staleness {staleness}, last marker {age_seconds:.0f} s ago"
                )
    slow_host.send_signal(signal.SIGCONT)
    require(wait_until(lambda: read_values()[0] == {"usage": "fresh"}, 20), "the delete is not published")
    report_result(not violations, "; ".join(violations.values()) or "no read got the outdated contract")
