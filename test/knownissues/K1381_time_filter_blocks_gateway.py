"""TIME filters on list properties block the gateway's loop.

Bug: a walk filter of type TIME on a list property, here 200 dates on each of 220 nodes, takes about 0.1 s in the
gateway's loop, although the read is below 1 MiB and so no large read. While one client has a few hundred of them in
flight, each step of the loop takes seconds, and other clients' ordinary reads (key, walk, filtered search) fail at
their timeout.

Cause: walk.Walker.AddResult evaluates predicates inside the loop's step, with a regular expression for each list
element (values.parseTime). Work is charged by bytes, at about a nanosecond each; this takes over 100.

--control makes the same walks over the same nodes, with the filter on a short property.
"""

import sys
import time

from harness import (
    IS_CONTROL,
    STREAM_CONTEXTS,
    OrdinaryReader,
    encode_field,
    encode_read_batch,
    put_edge,
    put_node,
    receive_read_outcomes,
)
from host_cluster import HostCluster

NODE_COUNT, DATE_COUNT, READ_COUNT, TIMEOUT_MS = 220, 200, 1_000, 30_000
MAX_LATENCY_SECONDS = 2
OPERATOR_AT_LEAST, VALUE_TYPE_TIME = 5, 3

with HostCluster(host_count=2) as cluster:
    cluster.extend_schema(
        {"documents": {"dimension": 2, "metric": "METRIC_COSINE"}, "unique_keys": [{"name": "phone"}]}
    )
    events = [
        put_node("company"),
        put_node("ann"),
        put_node("phone-1", model="X2"),
        put_edge("ann", "phone-1"),
        {"put_key": {"name": "phone", "value": "+15550100", "entity_id": "ann"}},
        {"put_document": {"id": "faq-7", "text": "Resetting an X2", "labels": ["model=X2"], "vector": [1, 0]}},
    ]
    dates = [f"2026-{1 + index // 28:02}-{1 + index % 28:02}" for index in range(DATE_COUNT)]
    for index in range(NODE_COUNT):
        events += [put_node(f"device-{index}", name="x", active_days=dates), put_edge("company", f"device-{index}")]
    cluster.append_visible(events)
    predicate = (
        encode_field(4, "name" if IS_CONTROL else "active_days")
        + encode_field(6, OPERATOR_AT_LEAST)
        + encode_field(7, VALUE_TYPE_TIME)
        + encode_field(8, "2030-01-01")
    )
    request = encode_field(
        2,
        encode_field(1, "company")
        + encode_field(2, "e")
        + encode_field(5, encode_field(1, 1) + encode_field(3, predicate)),
    )
    ordinary_request = {
        "walk": {"start_key": {"name": "phone", "value": "+15550100"}, "edge_types": ["e"]},
        "documents": {"vector": [1, 0], "filters": [{"name": "model", "from_walk": {"hop": 1, "property": "model"}}]},
    }
    with OrdinaryReader(cluster, ordinary_request) as reader:
        time.sleep(0.5)
        stream = cluster.open_direct_stream("gateway-0", STREAM_CONTEXTS)
        stream.sendall(encode_read_batch(request, READ_COUNT, TIMEOUT_MS))
        outcomes = receive_read_outcomes(stream, READ_COUNT)
    print(f"the walks: {outcomes}\n{reader.summarize_samples()}")
    print(
        f"{reader.count_failures()} ordinary reads failed, and the slowest took {reader.get_max_latency():.1f} s; expected no failure, and at most {MAX_LATENCY_SECONDS} s"
    )
    sys.exit(1 if reader.count_failures() or reader.get_max_latency() > MAX_LATENCY_SECONDS else 0)
