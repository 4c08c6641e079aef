"""Each distinct property name takes about 2.7 KB of every document host, without a limit.

Bug: 1,000 documents with 1,000 names each, about 17 MB of JSON, take over 2 GiB of every replica. The memory grows
linearly, so a producer that puts ids into property names ends all replicas of the store.

Cause: vector.attributes.addProperties keeps a tailColumn, with a map, for each name and type, and the names are not
counted or limited.

--control gives all documents the same 1,000 names.
"""

from pathlib import Path

from bulk_check import PromiseViolation, run_check
from harness import IS_CONTROL
from local_cluster import ApiError

DOCUMENT_COUNT, PROPERTY_COUNT, BATCH_SIZE, MAX_RSS_MIB = 1000, 1000, 50, 1024


def create_put(index):
    properties = {f"seen_{0 if IS_CONTROL else index}_{number}": number for number in range(PROPERTY_COUNT)}
    return {
        "put_document": {
            "id": f"article-{index}",
            "text": "text",
            "vector": [1, index % 7, 2, 3],
            "properties": properties,
        }
    }


def check_memory(cluster):
    cluster.extend_schema({"documents": {"dimension": 4, "metric": "METRIC_COSINE"}})
    for first_index in range(0, DOCUMENT_COUNT, BATCH_SIZE):
        try:
            cluster.append_and_publish([create_put(index) for index in range(first_index, first_index + BATCH_SIZE)])
        except ApiError as error:
            if error.reason != "LIMIT_EXCEEDED":
                raise
            break
    rss_mib = int(Path(f"/proc/{cluster.processes['document-0'].pid}/statm").read_text().split()[1]) // 256
    if rss_mib > MAX_RSS_MIB:
        raise PromiseViolation(
            f"{DOCUMENT_COUNT} documents take {rss_mib} MiB of the host, expected at most {MAX_RSS_MIB} MiB or LIMIT_EXCEEDED"
        )
    return f"the host has {rss_mib} MiB"


run_check(check_memory)
