"""One append of repeated events on one item stalls publication.

Bug: two legal appends, each a few MiB of events on one item, cost every replica far more than their size, and
publication waits. The script uses sizes that take 10 to 20 s each; a request may have 250,000 events.
  1. put_document and retract_document of one id in turn, with keywords in the schema: quadratic, 0.5 s for 20,000 events.
  2. put_vector of one document with 500 properties, repeated: 0.7 ms for each.

Cause: the work of an event depends on stored data, and events that the same generation supersedes are not skipped.
  1. keyword.Index.Delete visits every dead version of an id that has no live one.
  2. Store.updateNamedRow reads the document, and indexes its labels and properties again.

--control sends as many events, each for another item.
"""

import sys

from harness import IS_CONTROL, get_reason, require
from host_cluster import HostCluster
from read_load import get_cpu_seconds, measure_visibility

MAX_CPU_SECONDS, TIMEOUT_SECONDS = 5, 50


def get_item_id(name, index):
    return f"{name}-{index}" if IS_CONTROL else name


CASES = {
    "put and retract": (
        "document-0-0",
        [],
        [
            event
            for index in range(60_000)
            for event in (
                {"put_document": {"id": get_item_id("faq", index), "text": "x"}},
                {"retract_document": {"id": get_item_id("faq", index)}},
            )
        ],
    ),
    "put_vector": (
        "document-0-0",
        [{"put_document": {"id": "faq", "text": "x", "properties": {f"p{index}": index for index in range(500)}}}],
        [
            {"put_vector": {"id": get_item_id("faq", index), "name": "large", "vector": [1, index], "text": "x"}}
            for index in range(20_000)
        ],
    ),
}

cpu_seconds_by_case = {}
for name, (host, initial_events, events) in CASES.items():
    with HostCluster() as cluster:
        cluster.extend_schema(
            {"keywords": {}, "vectors": [{"name": "large", "dimension": 2, "metric": "METRIC_COSINE"}]}
        )
        if initial_events:
            cluster.append_visible(initial_events)
        start_cpu_seconds = get_cpu_seconds(cluster, host)
        reason = get_reason(*cluster.append(events))
        require(reason in ("ok", "LIMIT_EXCEEDED"), f"{name}: the append returned {reason}")
        seconds = measure_visibility(cluster, TIMEOUT_SECONDS) or TIMEOUT_SECONDS
        cpu_seconds_by_case[name] = round(get_cpu_seconds(cluster, host) - start_cpu_seconds, 1)
        print(f"{name}: after {len(events)} events, the next write was readable in {seconds:.1f} s")
print(f"seconds of a host's CPU for one append: {cpu_seconds_by_case}; expected at most {MAX_CPU_SECONDS} each")
sys.exit(1 if max(cpu_seconds_by_case.values()) > MAX_CPU_SECONDS else 0)
