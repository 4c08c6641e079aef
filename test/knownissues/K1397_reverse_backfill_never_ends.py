"""After one restart of the outbox, the backfill of reverse edges copies one shard repeatedly.

Bug: the outbox restarts when 85% of a shard is copied. The shard's next copy rewrites those rows, so it is paused at
half of history_budget for a retention window. The replica ends a transfer that is idle for 30 s, and the copy begins
again. Reverse hops keep failing with REVERSE_EDGES_INCOMPLETE, other graph backfills are refused, and it cannot be
cancelled. The script has 100 MB of edges, a budget of 80 MiB, and a window of 35 s instead of 75 s. It fails once more
than the whole shard has been staged again since the restart.

Cause: backfill.resumeInternalBackfill has no position within a shard and stages rows that exist already, and
shard.storageTimeout is shorter than the pause of sequencer.HistoryLimiter.

--control leaves out the restart.
"""

import os
import time

from bulk_check import PromiseViolation, run_check
from harness import IS_CONTROL
from local_cluster import ApiError, wait_until

EDGE_COUNT = 100_000
OBSERVATION_SECONDS = 155


def edit_config(config):
    config["lease_ttl"] = "20s"
    config["stores"]["graph"]["history_budget"] = "80MiB"
    config["outbox"]["backfill_events_per_second"] = 20_000


def find_reverse_backfill(status):
    if isinstance(status, dict) and str(status.get("name", "")).startswith("reverse-edges-"):
        return status
    children = status.values() if isinstance(status, dict) else status if isinstance(status, list) else []
    return next(filter(None, map(find_reverse_backfill, children)), None)


def get_staged_count(cluster):
    return int((find_reverse_backfill(cluster.call_http("gateway", "/v1/status")) or {}).get("staged_event_count", 0))


def get_walk_error(cluster):
    try:
        cluster.read_context({"walk": {"start_node_id": "device-1", "edge_types": ["owns"], "reverse_hops": [1]}})
    except ApiError as error:
        return error.reason
    return None


def check_backfill(cluster):
    rows = "".join(f"{index},x{os.urandom(500).hex()}\n" for index in range(EDGE_COUNT))
    mapping_path = cluster.write_mapping(
        edges=[{"type": "owns", "source": "customer-{id}", "target": "device-{id}", "properties": ["note"]}]
    )
    cluster.run_or_raise("load", cluster.write_file("edges.csv", "id,note\n" + rows), "--mapping", mapping_path)
    cluster.extend_schema({"reversible_edge_types": [{"name": "owns"}]})
    interrupted_count = wait_until(
        lambda: (count := get_staged_count(cluster)) > 0.85 * EDGE_COUNT and count, "85% are staged", 60
    )
    if not IS_CONTROL:
        cluster.kill_node("outbox")
        if interrupted_count >= EDGE_COUNT:
            raise RuntimeError("the copy ended before the restart")
        cluster.start_node("outbox")
    start_time = time.monotonic()
    while reason := get_walk_error(cluster):
        staged_count, elapsed_seconds = get_staged_count(cluster), time.monotonic() - start_time
        if staged_count > interrupted_count + 1.15 * EDGE_COUNT:
            raise PromiseViolation(
                f"{elapsed_seconds:.0f} s after the restart, {staged_count} reverse edges are staged for {EDGE_COUNT} edges, "
                f"and a reverse hop gets {reason}; expected a complete backfill"
            )
        if elapsed_seconds > OBSERVATION_SECONDS:
            raise RuntimeError(
                f"the backfill has neither ended nor begun a third copy; {staged_count} edges are staged"
            )
        time.sleep(1)
    return "reverse hops are answered"


run_check(check_backfill, edit_config=edit_config)
