"""A gateway that is cut from the coordinators fails max_staleness reads with LEASE_EXPIRED.

Bug: one gateway reaches the store hosts but no coordinator. It goes on answering max_staleness reads at its last
generation, as at a site that is cut off. The hosts' floor passes that generation after lease_ttl + grant_window +
margin, 75 s by default. From then on it answers each such read with LEASE_EXPIRED, although the read has no lease. That
error is final for both clients, so a client that knows two healthy gateways fails its reads until the bound has passed
or the link returns.

Cause: Tracker.isWithinBound (internal/gateway/selection/pin.go) waives canGrantLease while the gateway is unconfirmed,
and the store's LEASE_EXPIRED (isFinal, internal/gateway/fanout/query.go) reaches the caller instead of an error with
the code UNAVAILABLE.

--control cuts no link.
"""

import json
import subprocess
import sys

from harness import IS_CONTROL, put_node, require
from member_cluster import MemberCluster, report_result

CLIENT_PROGRAM = """
import collections, json, sys, time
import genpin

outcomes = collections.Counter()
clients = [genpin.Client(sys.argv[1:], max_staleness=600) for _ in range(6)]
for client in clients:
    client.get_context(walk=genpin.Walk("ann", []))
print("ready", flush=True)
deadline = time.monotonic() + 25
while time.monotonic() < deadline:
    for client in clients:
        try:
            client.get_context(walk=genpin.Walk("ann", []))
            outcomes["ok"] += 1
        except genpin.GenpinError as error:
            outcomes[error.reason] += 1
    time.sleep(0.05)
print(json.dumps(outcomes))
"""

settings = dict(fault_injection=True, lease_ttl="4s", grant_window="2s", margin="2s")
with MemberCluster(sites=["a", "b", "c"], host_count=3, gateway_count=3, settings=settings) as cluster:
    cluster.append_visible([put_node("ann", version=0)])
    addresses = [cluster.nodes[f"gateway-{index}"]["address"] for index in range(3)]
    reader = subprocess.Popen([sys.executable, "-c", CLIENT_PROGRAM, *addresses], stdout=subprocess.PIPE, text=True)
    cluster.processes["reader"] = reader
    require(reader.stdout.readline() == "ready\n", "the clients did not start")
    if not IS_CONTROL:
        coordinators = [name for name in cluster.nodes if name.startswith("coordinator")]
        cluster.set_partition("gateway-0", coordinators, coordinators)
    for version in range(1, 300):
        cluster.append_at("outbox-0", [put_node("ann", version=version)])
        try:
            reader.wait(0.2)
            break
        except subprocess.TimeoutExpired:
            pass
    require(reader.poll() == 0, "the clients did not finish")
    outcomes = json.loads(reader.stdout.readline())
    report_result(
        set(outcomes) == {"ok"}, f"the reads of clients with three gateways got {outcomes}, expected only answers"
    )
