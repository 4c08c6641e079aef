"""An erase_entity event in a stream pauses publication.

Bug: with 3.6 million edges, other clients' writes become visible half a second late. The pause grows with the graph.

Cause: a graph shard has no index by target, so the host scans it before it commits the event's generation. Erase and a
one-off append have the hosts scan beforehand. A stream's requests do not, because each would delay all later ones.

--control sends the event in a one-off append.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, get_reason, put_edge, require
from host_cluster import HostCluster
from read_load import measure_visibility

APPEND_COUNT, EDGE_COUNT, MAX_DELAY_SECONDS = 15, 240_000, 0.2

with HostCluster(shard_count=4) as cluster, ThreadPoolExecutor(1) as executor:
    for number in range(APPEND_COUNT):
        cluster.append_visible([put_edge(f"a-{number}-{index}", f"b-{number}-{index}") for index in range(EDGE_COUNT)])
    request = {"transactions": [{"events": [{"erase_entity": {"id": "b-0-0"}}]}]}
    if not IS_CONTROL:
        epoch = cluster.call("outbox-0", "/v1/streams/open", {"stream": "erasures"})[1]["epoch"]
        request |= {"stream": "erasures", "epoch": epoch, "first_sequence": 1}
    call = executor.submit(cluster.call, "outbox-0", "/v1/append", request)
    delays = []
    while not call.done():
        delays.append(measure_visibility(cluster) or 30)
    delays.append(measure_visibility(cluster) or 30)
    require(get_reason(*call.result()) == "ok", "the erasure failed")
    print(f"another write was readable after {max(delays):.2f} s; expected at most {MAX_DELAY_SECONDS} s")
    sys.exit(1 if max(delays) > MAX_DELAY_SECONDS else 0)
