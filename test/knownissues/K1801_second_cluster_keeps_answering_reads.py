"""A second cluster keeps answering reads after its outbox node has left it, if only the outbox has grown.

--control grows the coordinators too.
"""

import json
import os
import signal
import time

from harness import IS_CONTROL, put_node, require
from member_cluster import MemberCluster, report_result

FOUNDERS = ["outbox-0", "coordinator-0"]
OTHER_NODES = ["feature-0", "graph-0", "document-0", "gateway-0"]


def grow_groups(cluster, roles):
    names = [f"{role}-{index}" for role in roles for index in (1, 2)]
    for name in names:
        role = name.split("-")[0]
        cluster.join_node(role, name, ["outbox-0"])
        status, output = cluster.run_command(
            "member", "add", name, "--role", role, "--address", cluster.nodes[name]["address"]
        )
        require(status == 0, output)
    time.sleep(2)
    return names


def use_unmounted_location(cluster):
    """Give the first machine an empty mount point as backup_url, and return the function that mounts it."""
    mount_point, config_path = f"{cluster.directory}/mount", f"{cluster.directory}/first-machine.yaml"
    os.mkdir(mount_point)
    with open(config_path, "w") as file:
        json.dump(cluster.config | {"backup_url": f"file://{mount_point}"}, file)
    cluster.arguments |= {name: ["--config", config_path] for name in FOUNDERS + OTHER_NODES}

    def mount_location():
        os.rename(mount_point, mount_point + ".covered")
        os.symlink(f"{cluster.directory}/backups", mount_point)

    return mount_location


with MemberCluster(outbox_count=1, coordinator_count=1) as cluster:
    cluster.append_visible([put_node("ann")])
    time.sleep(2)
    joined_names = grow_groups(cluster, ["outbox", "coordinator"] if IS_CONTROL else ["outbox"])
    cluster.kill_nodes(*FOUNDERS, *OTHER_NODES, erases_data=True)
    time.sleep(7)
    mount_location = use_unmounted_location(cluster)
    for name in joined_names:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    for name in FOUNDERS + OTHER_NODES:
        cluster.start_node(name)
    cluster.wait_until_serving()
    cluster.append_visible([put_node("second")])
    for name in joined_names:
        cluster.processes[name].send_signal(signal.SIGCONT)
    mount_location()
    time.sleep(90)
    print(
        "nodes that have logged a second cluster:",
        [name for name in cluster.nodes if "second cluster" in cluster.read_log(name)],
    )
    print("/healthz:", {name: cluster.call(name, "/healthz")[0] for name in cluster.nodes})
    print("an append at outbox-1 gets", cluster.append_at("outbox-1", [put_node("later")])[0])
    status, body = cluster.read_at("gateway-0", "ann")
    is_wrong = status == 200 and "start" not in body["walk"]
    report_result(not is_wrong, f"90 s after the mount, a read of ann gets {status} {body}, expected ann or an error")
