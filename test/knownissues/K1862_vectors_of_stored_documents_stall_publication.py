"""One small append of put_vector events for distinct stored documents stalls publication.

Bug: each named vector has its own index of labels and properties, so a put_vector of 50 bytes costs a host as much as
the put of its document. 4,000 of them, for documents with 1,000 properties each, take 10 s and more.

Cause: Store.updateNamedRow indexes the stored document's properties in the commit. The outbox cannot count that cost,
because it does not know the stored documents.

--control gives the documents no properties.
"""

import sys

from harness import IS_CONTROL, get_reason, require
from host_cluster import HostCluster
from read_load import get_cpu_seconds, measure_visibility

DOCUMENT_COUNT, PROPERTY_COUNT, VECTOR_NAMES, MAX_CPU_SECONDS = 1_000, 0 if IS_CONTROL else 1_000, "abcd", 3

with HostCluster() as cluster:
    cluster.extend_schema(
        {"vectors": [{"name": name, "dimension": 2, "metric": "METRIC_COSINE"} for name in VECTOR_NAMES]}
    )
    documents = [
        {
            "id": f"faq-{index}",
            "text": "x",
            "properties": {f"p{number}": index * PROPERTY_COUNT + number for number in range(PROPERTY_COUNT)},
        }
        for index in range(DOCUMENT_COUNT)
    ]
    cluster.append_visible([{"put_document": document} for document in documents])
    start_cpu_seconds = get_cpu_seconds(cluster, "document-0-0")
    events = [
        {"put_vector": {"id": document["id"], "name": name, "vector": [1, 2], "text": "x"}}
        for document in documents
        for name in VECTOR_NAMES
    ]
    reason = get_reason(*cluster.append(events))
    require(reason == "ok", f"the append returned {reason}")
    seconds = measure_visibility(cluster, 120) or 120
    cpu_seconds = get_cpu_seconds(cluster, "document-0-0") - start_cpu_seconds
    print(
        f"the next write was readable after {seconds:.1f} s, and the host used {cpu_seconds:.1f} s of CPU; expected at most {MAX_CPU_SECONDS} s"
    )
    sys.exit(1 if cpu_seconds > MAX_CPU_SECONDS else 0)
