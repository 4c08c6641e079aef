"""Four schema changes that should need no copy start one, and so fail default reads.

Bug: each of STATEMENTS starts a copy. That waits for the source's running transactions, so beside one open transaction
on an unmapped table, default reads fail with SOURCE_LAGGING for as long as it runs.

Causes, in internal/capture/postgres:
- getVersion (version.go) puts the catalog row version of a NOT NULL vector column of a partitioned table in Definition.
- describeMembers (table.go) orders partitions by OID, and findCopyCause accepts only additions at the end. An empty
  table that was created before the newest partition is not one.
- describeUniqueKeys (table.go) identifies a key by its constraint once its index has one. digestQuery does not watch
  pg_constraint, so the copy starts only at the next change of the table's catalog rows.
- formatMemberEntry (version.go) includes the file of a table that the publication does not list by name.

--control runs CONTROL_STATEMENTS, similar changes, beside the same open transaction.
"""

import time

from capture_check import PromiseViolation, hold_open_transaction, run_capture_check, try_read
from local_cluster import wait_until
from local_postgres import start_capture

SETUP_STATEMENTS = """
CREATE EXTENSION vector;
CREATE ROLE analyst;
CREATE TABLE notes (id int, month int, embedding vector(2) NOT NULL, PRIMARY KEY (id, month)) PARTITION BY LIST (month);
CREATE TABLE notes_2 (LIKE notes);
CREATE TABLE notes_1 PARTITION OF notes FOR VALUES IN (1);
CREATE TABLE notes_3 (LIKE notes);
ALTER TABLE notes_1 REPLICA IDENTITY FULL;
ALTER TABLE notes_2 REPLICA IDENTITY FULL;
ALTER TABLE notes_3 REPLICA IDENTITY FULL;
CREATE TABLE customers (id int PRIMARY KEY, phone int, unmapped int);
CREATE UNIQUE INDEX customers_phone ON customers (phone);
ALTER TABLE customers REPLICA IDENTITY FULL;
INSERT INTO customers VALUES (1, 7, 0);
CREATE PUBLICATION genpin FOR ALL TABLES WITH (publish_via_partition_root);
"""
TABLES = [
    {"table": "notes", "documents": [{"id": "note-{month}-{id}", "vector": "embedding"}]},
    {
        "table": "customers",
        "nodes": [{"type": "customer", "id": "customer-{id}"}],
        "keys": [{"name": "phone", "value": "{phone}", "entity": "customer-{id}"}],
    },
]
STATEMENTS = {
    "a grant on the vector column": "GRANT SELECT (embedding) ON notes TO analyst",
    "an attached empty partition": "ALTER TABLE notes ATTACH PARTITION notes_2 FOR VALUES IN (2)",
    "a constraint on an existing index": "ALTER TABLE customers ADD UNIQUE USING INDEX customers_phone; GRANT SELECT ON customers TO analyst",
    "a retyped unmapped column": "ALTER TABLE customers ALTER unmapped TYPE bigint",
}
CONTROL_STATEMENTS = {
    "a grant on another column": "GRANT SELECT (id) ON notes TO analyst",
    "the newest empty table as a partition": "ALTER TABLE notes ATTACH PARTITION notes_3 FOR VALUES IN (3)",
    "a check constraint": "ALTER TABLE customers ADD CHECK (phone > 0); GRANT SELECT ON customers TO analyst",
    "a renamed unmapped column": "ALTER TABLE customers RENAME unmapped TO renamed",
}
WALK = {"walk": {"start_node_id": "customer-1"}}


def check_harmless_ddl(source, cluster, is_control):
    source.execute_sql(SETUP_STATEMENTS)
    start_capture(cluster, source.url, TABLES, max_source_lag="2s")
    failed_descriptions = []
    for description, statement in (CONTROL_STATEMENTS if is_control else STATEMENTS).items():
        wait_until(lambda: "start" in cluster.read_context(WALK).get("walk", {}), "capture follows the source", 40)
        log_length = len(cluster.read_log("capture"))
        with hold_open_transaction(source):
            source.execute_sql(statement)
            time.sleep(4)
            if (
                try_read(cluster, WALK)[1] == "SOURCE_LAGGING"
                and "copying a table" in cluster.read_log("capture")[log_length:]
            ):
                failed_descriptions.append(description)
    if failed_descriptions:
        raise PromiseViolation(
            f"got a copy and SOURCE_LAGGING after {', '.join(failed_descriptions)}; expected no copy, and an answer"
        )
    return "no statement started a copy"


run_capture_check(check_harmless_ddl)
