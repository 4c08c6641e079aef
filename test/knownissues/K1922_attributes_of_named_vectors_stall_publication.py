"""One legal append of documents with many distinct labels or property names stalls publication.

Cause: each named vector has its own index of labels and properties, which the commit fills.

The argument after the executable is labels (the default), properties or han. It needs up to 8 GiB.
--control sends as many bytes as plain text.
"""

import json
import random
import sys
import time

from harness import IS_CONTROL, OrdinaryReader, put_node, require
from host_cluster import HostCluster

KIND = "control" if IS_CONTROL else (sys.argv[2:] or ["labels"])[0]
VECTOR_NAMES = [f"v{index}" for index in range(8)]
DOCUMENT_COUNT = {"labels": 3000, "properties": 2000, "han": 17, "control": 3000}[KIND]
MAX_STALL_SECONDS = 10


def build_document(index):
    document = {"id": str(index), "text": "x", "vector": [1]}
    if KIND == "labels":
        document["labels"] = [f"a={index * 1000 + offset:x}" for offset in range(1000)]
    elif KIND == "properties":
        document["properties"] = {f"{index * 1000 + offset:x}": 1 for offset in range(800)}
    elif KIND == "han":
        document["text"] = "".join(map(chr, random.choices(range(0x4E00, 0x9FA0), k=630000)))
    else:
        document["text"] = "plain text " * 900
    return {"put_document": document}


with HostCluster(shard_count=2) as cluster:
    space = {"dimension": 1, "metric": "METRIC_INNER_PRODUCT"}
    cluster.extend_schema(
        {"documents": space, "keywords": {}, "vectors": [space | {"name": name} for name in VECTOR_NAMES]}
    )
    cluster.append_visible(
        [
            {"put_vector": {"id": str(index), "name": name, "vector": [1], "text": "x"}}
            for index in range(DOCUMENT_COUNT)
            for name in VECTOR_NAMES
        ]
    )
    events = [build_document(index) for index in range(DOCUMENT_COUNT)]
    payload = json.dumps({"transactions": [{"events": events}]}, ensure_ascii=False, separators=(",", ":")).encode()
    with OrdinaryReader(cluster) as reader:
        status, body = cluster.call("outbox-0", "/v1/append", payload)
        if status == 400:
            print("the append is refused:", body["message"])
            sys.exit(0)
        require(status == 200, body)
        token = cluster.append([put_node("other")])[1]["session_token"]
        start_time, failure_count = time.monotonic(), 0
        while (
            cluster.read({"walk": {"start_node_id": "other"}, "session_token": token})[0] != 200
            and time.monotonic() - start_time < 120
        ):
            failure_count += 1
        stall_seconds = time.monotonic() - start_time
    print(f"the document host's peak RSS is {cluster.peak_rss['document-0-0']} MiB; {reader.summarize_samples()}")
    print(f"another writer's node is visible after {stall_seconds:.1f} s and {failure_count} failed reads")
    sys.exit(stall_seconds > MAX_STALL_SECONDS)
