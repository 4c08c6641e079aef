"""Decoded appends exhaust an outbox node's memory.

Bug: a legal append of 21 MiB whose properties are long lists of tiny elements takes 1.5 GiB of an outbox node's memory.
Ten at once are within both limits of 256 MiB, and take the node beyond 4 GiB, where this script ends it.

Cause: ingest.receiveMessage and the HTTP handler decode each request into structpb values, 100 to 200 bytes for an
element of 4, before admission. scanStruct bounds the bytes and the depth, but not the number of values; the limits
count encoded bytes.

--control sends requests of the same size with one long string in each node.
"""

import json
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, get_reason
from host_cluster import HostCluster

REQUEST_COUNT, NODE_COUNT, ELEMENT_COUNT, MAX_OUTBOX_MIB = 10, 15, 500_000, 3_000

with HostCluster(max_total_rss_mib=4_800) as cluster:
    value = "abc" * ELEMENT_COUNT if IS_CONTROL else [[]] * ELEMENT_COUNT
    events = [
        {"put_node": {"id": f"node-{index}", "type": "t", "properties": {"cells": value}}}
        for index in range(NODE_COUNT)
    ]
    body = json.dumps({"transactions": [{"events": events}]}, separators=(",", ":")).encode()
    with ThreadPoolExecutor(REQUEST_COUNT) as executor:
        reasons = list(
            executor.map(
                lambda _: get_reason(*cluster.call("outbox-0", "/v1/append", body, timeout=150)), range(REQUEST_COUNT)
            )
        )
    peak_mib = cluster.peak_rss["outbox-0"]
    print(f"{REQUEST_COUNT} appends of {len(body) >> 20} MiB: {sorted(set(reasons))}")
    print(
        f"the outbox node's RSS reached {peak_mib} MiB{', where it was killed' if cluster.exceeded_memory else ''}; expected at most {MAX_OUTBOX_MIB} MiB"
    )
    sys.exit(1 if peak_mib > MAX_OUTBOX_MIB else 0)
