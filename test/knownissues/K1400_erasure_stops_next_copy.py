"""After one Erase of a captured entity, capture's next copy stops.

Bug: a customer is deleted in the source and erased in genpin. Its call records, which Erase has removed from genpin,
leave the source with the other expired ones when their partition is dropped. The copy that follows stops with "another
producer has added or deleted items", although the cluster has no other producer and holds only capture's items. Every
default read of any table of the capture then fails with SOURCE_LAGGING. No correction of the source helps: only a
restart with --replace-existing-items, which turns off the protection of other producers' items.

Cause: Sweeper.deleteOwnLeftovers (internal/capture/sweeper.go) requires the digest of the stored keys to equal the
checkpoint's. Erase deletes items without changing that digest, and a sum of hashes cannot tell missing from added keys.

--control deletes the customer in the source, and does not call Erase.
"""

import time

from capture_check import PromiseViolation, run_capture_check, try_read
from local_cluster import wait_until
from local_postgres import start_capture

SETUP_STATEMENTS = """
CREATE TABLE customers (id int PRIMARY KEY);
CREATE TABLE calls (id int, month int, customer_id int, PRIMARY KEY (id, month, customer_id)) PARTITION BY LIST (month);
CREATE TABLE calls_1 PARTITION OF calls FOR VALUES IN (1);
CREATE TABLE calls_2 PARTITION OF calls FOR VALUES IN (2);
INSERT INTO customers VALUES (1), (2);
INSERT INTO calls VALUES (1, 1, 1), (2, 1, 2), (3, 2, 2);
"""
TABLES = [
    {"table": "customers", "nodes": [{"type": "customer", "id": "customer-{id}"}]},
    {
        "table": "calls",
        "nodes": [{"type": "call", "id": "call-{month}-{id}-{customer_id}"}],
        "edges": [{"type": "called", "source": "customer-{customer_id}", "target": "call-{month}-{id}-{customer_id}"}],
    },
]
WALK = {"walk": {"start_node_id": "customer-2", "edge_types": ["called"]}}
TIMEOUT_SECONDS = 30


def list_call_ids(response):
    return [step["target"]["id"] for step in response.get("walk", {}).get("steps", [])]


def check_copy_after_erasure(source, cluster, is_control):
    source.execute_sql(SETUP_STATEMENTS)
    start_capture(cluster, source.url, TABLES)
    wait_until(lambda: len(list_call_ids(cluster.read_context(WALK))) == 2, "the first copy is visible")
    source.execute_sql("DELETE FROM customers WHERE id = 1")
    if not is_control:
        cluster.call_http("outbox", "/v1/erase", {"entity_ids": ["customer-1"]})
    source.execute_sql("DROP TABLE calls_1")
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        response, reason = try_read(cluster, WALK)
        if response and list_call_ids(response) == ["call-2-3-2"]:
            return "capture has reflected the dropped partition"
        time.sleep(0.2)
    stop_lines = [line for line in cluster.read_log("capture").splitlines() if "capture has stopped" in line]
    if not stop_lines:
        raise RuntimeError("capture has neither saved the copy nor stopped")
    raise PromiseViolation(
        f"{TIMEOUT_SECONDS} s after the drop, a read of another customer got {reason}, and capture had stopped with "
        f"{stop_lines[0].partition('cause=')[2][:110]}...; expected the call ['call-2-3-2']"
    )


run_capture_check(check_copy_after_erasure)
