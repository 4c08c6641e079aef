"""An empty founder begins a second cluster if its file's other nodes are silent for 4 s, although its peers call it.

Promise: P1, FAULT-3, OPS-31; docs/operations.md, The marker ("a missing mount is not mistaken for an empty archive").
Bug: both groups have grown from one member to three. The first machine returns with empty disks and its unchanged file.
For 4 s, backup_url is not mounted, and the gateway and the store hosts do not answer. The other four members run all
the time. outbox-0 begins a new history, and acknowledges appends 10 s after everything is back. Those are lost.
Cause: Node.askFileNodes (internal/node/member_confirmation.go) takes one unanswered call for the absence of a cluster,
and nothing stops the new history once the location shows another marker.
--control mounts the location before the start.
"""

import json
import os
import signal
import time

from harness import IS_CONTROL, get_reason, put_node, require, wait_until
from member_cluster import MemberCluster, report_result

FOUNDER = "outbox-0"
VISIBILITY_TIMEOUT_SECONDS = 15

with MemberCluster(outbox_count=1, coordinator_count=1) as cluster:
    grown_roles = ["outbox", "coordinator"]
    founders = [f"{role}-0" for role in grown_roles]
    for role in grown_roles:
        for name in (f"{role}-1", f"{role}-2"):
            cluster.join_node(role, name, [FOUNDER])
            exit_status, output = cluster.run_command(
                "member", "add", name, "--role", role, "--address", cluster.nodes[name]["address"]
            )
            require(exit_status == 0, output)
    cluster.append_visible([put_node("ann")])
    time.sleep(2)
    cluster.kill_nodes(*founders, erases_data=True)
    time.sleep(7)

    # The first machine sees the location at mount_point, which is an empty directory until it is mounted.
    mount_point, config_path = f"{cluster.directory}/mount", f"{cluster.directory}/first-machine.yaml"
    os.mkdir(mount_point)
    with open(config_path, "w") as file:
        json.dump(cluster.config | {"backup_url": f"file://{mount_point}"}, file)
    cluster.arguments |= {name: ["--config", config_path] for name in founders}

    def mount_location():
        os.rename(mount_point, mount_point + ".covered")
        os.symlink(f"{cluster.directory}/backups", mount_point)

    if IS_CONTROL:
        mount_location()
    paused_nodes = ["gateway-0", "feature-0", "graph-0", "document-0"]
    for name in paused_nodes:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    for name in founders:
        cluster.start_node(name)
    time.sleep(4)
    for name in paused_nodes:
        cluster.processes[name].send_signal(signal.SIGCONT)
    if not IS_CONTROL:
        mount_location()
    time.sleep(10)
    print(f"{FOUNDER} passes /healthz: {cluster.call(FOUNDER, '/healthz')[0] == 200}")

    acknowledged, failures = [], {}
    for index in range(12):
        name = f"outbox-{index % 3}"
        status, body = cluster.append_at(name, [put_node(f"write-{index}")])
        if status == 200:
            acknowledged.append(f"write-{index}")
        else:
            failures[name] = get_reason(status, body)
    require(acknowledged, f"no append was acknowledged: {failures}")
    print(f"failures: {failures}; a read gets: {get_reason(*cluster.read_at('gateway-0', 'ann'))}")

    def list_missing_writes():
        return [
            node_id
            for node_id in acknowledged
            if "start" not in cluster.read_at("gateway-0", node_id, timeout=2)[1].get("walk", {})
        ]

    if not wait_until(lambda: not list_missing_writes(), VISIBILITY_TIMEOUT_SECONDS):
        print(cluster.run_command("status")[1].split("\nGROUP")[0])
        print("erasing the first machine's disks again, with the location mounted")
        cluster.kill_nodes(*founders, erases_data=True)
        for name in founders:
            cluster.start_node(name)
        wait_until(lambda: not list_missing_writes(), VISIBILITY_TIMEOUT_SECONDS)
    require(wait_until(lambda: cluster.read_at("gateway-0", "ann")[0] == 200, 20), "the cluster answers no read")
    missing = list_missing_writes()
    report_result(not missing, f"{len(missing)} of {len(acknowledged)} acknowledged writes are missing, expected 0")
