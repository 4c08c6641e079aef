"""One keyword search with a time predicate stops publication and other clients' keyword searches on every replica.

Bug: 20,000 documents each have a list of 800 dates. One search for a common word, with a range on those dates that
no document matches, runs on both replicas far beyond its deadline. Meanwhile no document is applied, so reads of any
store with a new session token get GENERATION_NOT_PUBLISHED, and small keyword searches get STORE_UNAVAILABLE.

Cause: keyword.Search (internal/keyword/search.go) holds segment.mutex.RLock for a whole segment of up to 65,536 rows,
and offerRow evaluates the predicate on each candidate by parsing every value with a regular expression. It has no
deadline and never releases the lock in between. Index.Insert, on the apply path, waits for the write lock, and every
later search waits behind that. The gateway's hedge sends the search to the other replica too.

--control sends the same search without its predicate.
"""

import datetime
import sys
import threading
import time

from harness import IS_CONTROL, OrdinaryReader, get_reason
from host_cluster import HostCluster
from read_load import get_cpu_seconds

DOCUMENT_COUNT, DATE_COUNT, OBSERVATION_SECONDS = 20000, 800, 12
DATES = [str(datetime.date(2020, 1, 1) + datetime.timedelta(days=offset)) for offset in range(DATE_COUNT)]
PREDICATE = {"property": "dates", "operator": "OPERATOR_AT_LEAST", "type": "VALUE_TYPE_TIME", "values": ["2030-01-01"]}


def write_and_read_features(cluster, stop_event, outcomes):
    """Append one small document at a time, and read features with the receipt's session token."""
    while not stop_event.wait(0.05):
        _, receipt = cluster.append([{"put_document": {"id": "note", "text": "note"}}])
        outcomes.append(
            get_reason(*cluster.read({"features": {"entity_id": "ann"}, "session_token": receipt["session_token"]}))
        )


with HostCluster(host_count=2) as cluster:
    cluster.extend_schema({"keywords": {}})
    for first in range(0, DOCUMENT_COUNT, 250):
        cluster.append_visible(
            [
                {"put_document": {"id": f"d{index}", "text": f"outage report w{index}", "properties": {"dates": DATES}}}
                for index in range(first, first + 250)
            ]
        )
    time.sleep(5)
    stop_event, session_outcomes = threading.Event(), []
    writer = threading.Thread(target=write_and_read_features, args=(cluster, stop_event, session_outcomes), daemon=True)
    writer.start()
    with OrdinaryReader(cluster, {"documents": {"text": "w5", "omit_text": True}}) as reader:
        time.sleep(2)
        cpu_seconds = get_cpu_seconds(cluster, "document-0-0")
        outcome = get_reason(
            *cluster.read({"documents": {"text": "outage"} | ({} if IS_CONTROL else {"predicate": PREDICATE})})
        )
        time.sleep(OBSERVATION_SECONDS)
    stop_event.set()
    writer.join()
    print(
        f"the search ended with {outcome}; one host used {get_cpu_seconds(cluster, 'document-0-0') - cpu_seconds:.1f} s of CPU"
    )
    print(reader.summarize_samples())
    session_failures = [reason for reason in session_outcomes if reason != "ok"]
    print(
        f"other clients had {reader.count_failures()} failed keyword searches and the failed feature reads {session_failures}, expected none"
    )
    sys.exit(int(bool(reader.count_failures() or session_failures)))
