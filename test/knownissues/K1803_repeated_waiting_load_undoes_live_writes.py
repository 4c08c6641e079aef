"""A load that is killed while it waits for another backfill, and is repeated, undoes the writes and erasures of its first wait.

Cause: the first command has left no trace, so the second is a new load (journal/bugs/bug-k1802-load-start-and-repetition.md).
--control does not interrupt it.
"""

import json
import subprocess
from pathlib import Path

from harness import IS_CONTROL, require
from member_cluster import MemberCluster, report_result

with MemberCluster(outbox_count=1, coordinator_count=1) as cluster:
    rows_path, mapping_path = Path(cluster.directory, "rows.csv"), Path(cluster.directory, "mapping.yaml")
    rows_path.write_text("id,status\ncontract,active\nerased,active\n")
    mapping_path.write_text('tables: [{table: t, nodes: [{type: contract, id: "{id}", properties: [status]}]}]')

    def start_waiting_load():
        command = [
            cluster.binary,
            "load",
            rows_path,
            "--mapping",
            mapping_path,
            "--json",
            "--config",
            cluster.config_path,
        ]
        process = cluster.processes["load"] = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )
        require("waiting" in process.stderr.readline(), "the load does not wait")
        return process

    other_backfill = ("backfill", "--store", "graph", "--name", "other")
    require(cluster.run_command(*other_backfill, "--begin")[0] == 0, "the other backfill has not begun")
    load = start_waiting_load()
    ended = {"put_node": {"id": "contract", "type": "contract", "properties": {"status": "ended"}}}
    cluster.append_visible([ended, {"erase_entity": {"id": "erased"}}])
    if not IS_CONTROL:
        cluster.kill_nodes("load")
        load = start_waiting_load()
    cluster.run_command(*other_backfill, "--cancel")
    session_token = json.loads(load.communicate()[0])["session_token"]
    walks = [
        cluster.read_at("gateway-0", node_id, session_token=session_token)[1]["walk"]
        for node_id in ("contract", "erased")
    ]
    statuses = [walk.get("start", {}).get("properties", {}).get("status") for walk in walks]
    report_result(statuses == ["ended", None], f"the statuses are {statuses}, expected ['ended', None]")
