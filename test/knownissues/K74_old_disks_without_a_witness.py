"""Coordinators with old disks publish backwards while every node that saw a later publication is down.

The control restarts them with their own disks.
"""

import shutil
import signal
import sys
import time

from harness import Cluster, put_node

COORDINATOR = "coordinator-0"
PAUSED_REPLICA = "graph-0-1"


def kill_nodes(*names: str) -> None:
    for name in names:
        cluster.processes[name].kill()
        cluster.processes[name].wait()


with Cluster(member_count=1) as cluster:
    data_directory = f"{cluster.directory}/data/{COORDINATOR}"
    cluster.append_visible([put_node("contract", status="active")])
    time.sleep(2)  # Each replica learns of that publication.
    cluster.processes[PAUSED_REPLICA].send_signal(signal.SIGSTOP)
    kill_nodes(COORDINATOR)
    shutil.copytree(data_directory, data_directory + ".old")
    cluster.start_node(COORDINATOR)
    published = int(cluster.append_visible([put_node("contract", status="cancelled")])["generation"])

    kill_nodes(*(cluster.nodes.keys() - {PAUSED_REPLICA}))
    if "--control" not in sys.argv:
        shutil.rmtree(data_directory)
        shutil.move(data_directory + ".old", data_directory)
    cluster.processes[PAUSED_REPLICA].send_signal(signal.SIGCONT)
    cluster.start_node(COORDINATOR)
    cluster.start_node("outbox-0")  # It has forgotten the publication.
    cluster.start_node("gateway-0")

    deadline = time.time() + 15
    while time.time() < deadline:
        status, body = cluster.read({"walk": {"start_node_id": "contract"}})
        if status == 200:
            print(f"generation {published} was published, and a later read has generation {body['generation']}")
            sys.exit(int(int(body["generation"]) < published))
        time.sleep(0.2)
    print("no read succeeded")
