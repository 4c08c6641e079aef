"""Appends that wait for a token's rate exhaust an outbox node's memory.

Bug: the appends that wait for a token's events_per_second count towards no limit. 80 workers of one rate-limited team
send 20 MiB each, one after the other. None is refused, and the node's memory grows with their number.

Cause: grantChecker calls Grant.AdmitWrite, which waits, on the decoded request before admission.admitAppend counts it.

--control gives the token no rate. Its appends name a group that the schema lacks in both cases, so none is stored.
"""

import select
import time

from harness import IS_CONTROL, encode_field, encode_read_batch, put_node
from secured_cluster import SecuredCluster, get_bearer_header, require, run_main

TOKEN = dict(name="loader", token="loader-0123456789abcdefghijk", scopes=["append"]) | (
    {} if IS_CONTROL else {"events_per_second": 100}
)
WORKER_COUNT, REQUEST_MIB, MAX_WAITING_MIB = 80, 20, 256


def check():
    with SecuredCluster([TOKEN]) as cluster:
        require(
            cluster.append([put_node(f"node-{index}") for index in range(20_000)], headers=get_bearer_header(TOKEN))[0]
            == 200,
            "the first append failed",
        )
        put_features = encode_field(
            1, encode_field(1, "ann") + encode_field(2, "unknown") + encode_field(4, bytes(1 << 20))
        )
        batch = encode_read_batch(encode_field(4, encode_field(1, put_features) * REQUEST_MIB), 1)
        initial_rss = cluster.get_rss_mib("outbox-0")
        streams = []
        for _ in range(WORKER_COUNT):
            streams.append(cluster.open_direct_stream("outbox-0", "/genpin.v1.AppendService/Append", TOKEN["token"]))
            streams[-1].sendall(batch)
            time.sleep(0.1)
        time.sleep(3)
        waiting_mib = REQUEST_MIB * (WORKER_COUNT - len(select.select(streams, [], [], 0)[0]))
        growth = cluster.get_rss_mib("outbox-0") - initial_rss
        print(f"{waiting_mib} MiB of appends wait; the node's RSS has grown by {growth} MiB")
        if waiting_mib > MAX_WAITING_MIB and growth > WORKER_COUNT * REQUEST_MIB * 0.75:
            return f"{waiting_mib} MiB of appends wait in the node, whose RSS has grown by {growth} MiB; expected at most {MAX_WAITING_MIB} MiB of waiting appends"


run_main(check)
