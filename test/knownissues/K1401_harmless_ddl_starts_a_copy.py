"""A new type of an unmapped column starts a copy under a publication FOR ALL TABLES, and so fails default reads.

Bug: the copy waits for the source's running transactions, so beside one open transaction on an unmapped table, default
reads fail with SOURCE_LAGGING for as long as it runs.

Cause: formatMemberEntry (internal/capture/postgres/version.go) includes the file of a table that the publication does
not list by name. SET UNLOGGED, an update and SET LOGGED in the same transaction would leave the same catalog rows.

--control renames the column instead, beside the same open transaction.
"""

import time

from capture_check import PromiseViolation, hold_open_transaction, run_capture_check, try_read
from local_cluster import wait_until
from local_postgres import start_capture

SETUP_STATEMENTS = """
CREATE TABLE customers (id int PRIMARY KEY, unmapped int);
INSERT INTO customers VALUES (1, 0);
CREATE PUBLICATION genpin FOR ALL TABLES WITH (publish_via_partition_root);
"""
TABLES = [{"table": "customers", "nodes": [{"type": "customer", "id": "customer-{id}"}]}]
WALK = {"walk": {"start_node_id": "customer-1"}}


def check_harmless_ddl(source, cluster, is_control):
    source.execute_sql(SETUP_STATEMENTS)
    start_capture(cluster, source.url, TABLES, max_source_lag="2s")
    wait_until(lambda: "start" in cluster.read_context(WALK).get("walk", {}), "capture follows the source", 40)
    log_length = len(cluster.read_log("capture"))
    action = "RENAME unmapped TO renamed" if is_control else "ALTER unmapped TYPE bigint"
    with hold_open_transaction(source):
        source.execute_sql(f"ALTER TABLE customers {action}")
        time.sleep(4)
        has_copy = "copying a table" in cluster.read_log("capture")[log_length:]
        if has_copy and try_read(cluster, WALK)[1] == "SOURCE_LAGGING":
            raise PromiseViolation(f"got a copy and SOURCE_LAGGING after {action}; expected no copy, and an answer")
    return "the statement has started no copy"


run_capture_check(check_harmless_ddl)
