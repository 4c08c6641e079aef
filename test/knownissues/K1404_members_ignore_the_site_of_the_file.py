"""After a change of members, they ignore the cluster file's sites, and status calls a fatal loss survivable.

Bug: once a group has had any `genpin member` change, its members keep the sites of that time, which are none in a
cluster that gets its sites later. Status then counts them as surviving the loss of every site. While the outbox node of
site b is down, it says that the loss of site a is survived, and stopping site a ends all appends.

Cause: membership.View.WithAddresses takes only the addresses from the cluster file, and siteEvidence.listGroupLosses
counts a member with another site, also an empty one, as remaining.

--control has no member change before the sites are set.
"""

import sys
import time

from harness import IS_CONTROL, get_reason, require, wait_until
from site_cluster import STORES, Cluster, create_node

SITES = ("a", "b", "c")


def append_node(cluster):
    return cluster.append_events([{"put_node": {"id": "customer-7", "type": "customer"}}])


with Cluster(member_count=3, coordinator_count=3, gateway_count=3, host_count=3) as cluster:
    config = cluster.config
    outbox_nodes = config["outbox"]["sets"][0]["nodes"]
    cluster.start_nodes()
    require(cluster.wait_until_serving() and cluster.wait_until_healthy(), "the cluster does not serve")
    if not IS_CONTROL:
        successor = create_node("outbox-3")
        cluster.start_process(
            "outbox-3",
            [
                "outbox",
                "--name",
                "outbox-3",
                "--join",
                outbox_nodes[0]["address"],
                "--address",
                successor["address"],
                "--http-address",
                successor["http_address"],
                "--data-directory",
                f"{cluster.directory}/data/outbox-3",
            ],
        )
        status, output = cluster.run_command(
            "member", "replace", "outbox-2", "outbox-3", "--address", successor["address"]
        )
        require(status == 0, output)
        cluster.kill_nodes("outbox-2")
        outbox_nodes[2] = successor

    for nodes in [outbox_nodes, config["coordinators"], config["gateways"]] + [
        config["stores"][store]["replicas"] for store in STORES
    ]:
        for index, node in enumerate(nodes):
            node["site"] = SITES[index]
    cluster.write_config()
    for name in cluster.list_nodes():
        cluster.kill_nodes(name)
        cluster.start_nodes(name)
        time.sleep(0.7)
        require(
            cluster.wait_until_healthy(),
            f"the cluster is not healthy after the restart of {name}: {cluster.read_log(name)[-300:]}",
        )
    require(wait_until(lambda: append_node(cluster)[0] == 200, 10), "the append failed")
    print(cluster.run_command("member", "list")[1])

    cluster.kill_nodes("outbox-1")
    time.sleep(8)
    print(
        *(
            line
            for line in cluster.run_command("status")[1].splitlines()
            if line.startswith(("SITE", "a ", "b ", "c "))
        ),
        sep="\n",
    )
    sites = {site["name"]: site for site in cluster.get_status().get("sites", [])}
    require("a" in sites, "the status has no site a")
    is_reported_survivable = sites["a"].get("is_loss_survivable", False)

    cluster.kill_nodes(*(name for name, node in cluster.list_nodes().items() if node["site"] == "a"))
    is_survived = wait_until(lambda: append_node(cluster)[0] == 200, 15)
    print(
        f"status has is_loss_survivable {is_reported_survivable} for site a, expected {is_survived}: "
        f"without that site an append gets {get_reason(*append_node(cluster))}"
    )
    sys.exit(1 if is_reported_survivable and not is_survived else 0)
