"""`genpin snapshot create` fails while any stream that writes a feature group lags.

Bug: while a capture of one feature group is down, no snapshot can be created for a job that reads only other data. The
error says that "the read's features query" uses the stream, although the caller has asked for no features. With a
lagging capture of documents the command works, and only the snapshot's reads of documents fail.

Cause: Client.CreateSnapshot (client/named_snapshot.go) gets its lease from a read of all feature groups of a dummy id.

--control makes the stopped capture map documents instead of a feature group.
"""

import subprocess

from capture_check import PromiseViolation, run_capture_check, try_read
from local_cluster import wait_until
from local_postgres import start_capture

FEATURE_TABLE = {"table": "scores", "features": [{"group": "scores", "id": "customer-{id}", "columns": ["note"]}]}
DOCUMENT_TABLE = {"table": "scores", "documents": [{"id": "note-{id}", "text": "note"}]}


def check_snapshot(source, cluster, is_control):
    request = {"documents": {"ids": ["note-1"]}} if is_control else {"features": {"entity_id": "customer-1"}}
    source.execute_sql("CREATE TABLE scores (id int PRIMARY KEY, note varchar(9)); INSERT INTO scores VALUES (1, 'a')")
    start_capture(cluster, source.url, [DOCUMENT_TABLE if is_control else FEATURE_TABLE], max_source_lag="2s")
    wait_until(lambda: cluster.read_context(request).keys() & request.keys(), "the first copy is visible")
    cluster.kill_node("capture")
    wait_until(lambda: try_read(cluster, request)[1] == "SOURCE_LAGGING", "the stream lags")
    cluster.read_context({"walk": {"start_node_id": "customer-1"}})
    command = [cluster.binary_path, "snapshot", "create", "campaign", "--ttl", "1m", "--config", cluster.config_path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    if "SOURCE_LAGGING" in result.stderr:
        raise PromiseViolation(
            f"snapshot create failed with {' '.join(result.stderr.split())[:130]}...; expected a snapshot, whose walks work"
        )
    if result.returncode != 0:
        raise RuntimeError(result.stderr)
    return "the snapshot was created"


run_capture_check(check_snapshot)
