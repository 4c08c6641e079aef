"""A gateway that restarts with the cluster blames the coordinators while the outbox waits for backup_url.

The control keeps the gateway running.
"""

import os
import socket
import sys

from ops_cluster import IS_CONTROL, OpsCluster, wait_until

os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_EC2_METADATA_DISABLED="true")

with socket.create_server(("127.0.0.1", 0)) as silent_server, OpsCluster(member_count=1, replica_count=1) as cluster:
    names = [name for name in cluster.nodes if not (IS_CONTROL and name == "gateway-0")]
    cluster.kill_nodes(*names)
    endpoint = f"http://127.0.0.1:{silent_server.getsockname()[1]}"
    cluster.config["backup_url"] = f"s3://backups?region=test&use_path_style=true&endpoint={endpoint}"
    cluster.write_config()
    for name in names:
        cluster.start_node(name)
    assert wait_until(lambda: "backup_url" in cluster.run_command("status")[1]), "the status names no blocker"

    status, body = cluster.read({"walk": {"start_node_id": "probe"}})
    assert status == 503, body
    print(body["message"])
    sys.exit(int("backup_url" not in body["message"]))
