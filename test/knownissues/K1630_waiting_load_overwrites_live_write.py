"""A load that waits for another backfill of its store overwrites a live write of that time.

The control has no other backfill, and writes once the load has finished.
"""

import json
import subprocess
import sys
from pathlib import Path

from harness import Cluster

with Cluster(replica_count=1) as cluster:

    def start_command(*arguments):
        command = [cluster.binary, *map(str, arguments), "--config", cluster.config_path]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    rows_path, mapping_path = Path(cluster.directory, "rows.csv"), Path(cluster.directory, "mapping.yaml")
    rows_path.write_text("id,status\ncontract,active\n")
    mapping_path.write_text('tables: [{table: t, nodes: [{type: contract, id: "{id}", properties: [status]}]}]')
    is_control = "--control" in sys.argv
    other_backfill = ("backfill", "--store", "graph", "--name", "other")
    if not is_control:
        assert start_command(*other_backfill, "--begin").wait() == 0
    load = start_command("load", rows_path, "--mapping", mapping_path, "--json")
    # The first line says that the load waits. The control has none, and reads up to the load's end.
    load.stderr.readline()
    cluster.append_visible([{"put_node": {"id": "contract", "type": "contract", "properties": {"status": "ended"}}}])
    if not is_control:
        assert start_command(*other_backfill, "--cancel").wait() == 0
    session_token = json.loads(load.communicate()[0])["session_token"]
    _, response = cluster.read({"walk": {"start_node_id": "contract"}, "session_token": session_token})
    status = response["walk"]["start"]["properties"]["status"]
    print(f"the status is {status}, expected ended")
    sys.exit(int(status != "ended"))
