"""One append of text that NFKC expands stalls publication.

Bug: with keywords in the schema, one legal append of 15 documents of 2 MB stops publication for most of a minute if
their text is the ligature U+FDFA, and other clients' reads with a session token fail meanwhile. Every replica does the
same work at the same time, and again at each restart. (Ordinary Russian text of that size took 4 s of CPU.)

Cause: keyword.tokenizer.normalizeUnicode expands each such character to 18, normalizes twice and classifies each with
several table searches. That runs in the commit of the generation (keywordIndex.applyMutation), and no limit bounds the
normalized text or the terms of a document.

--control writes English text of the same size.
"""

import json
import sys

from harness import IS_CONTROL, get_reason, require
from host_cluster import HostCluster
from read_load import get_cpu_seconds, measure_visibility

DOCUMENT_COUNT, TEXT_BYTES, MAX_CPU_SECONDS = 15, 2_000_000, 10

with HostCluster() as cluster:
    cluster.extend_schema({"keywords": {}})
    unit = "reset the router " if IS_CONTROL else "\ufdfa"
    events = [
        {"put_document": {"id": f"faq-{index}", "text": unit * (TEXT_BYTES // len(unit.encode()))}}
        for index in range(DOCUMENT_COUNT)
    ]
    start_cpu_seconds = get_cpu_seconds(cluster, "document-0-0")
    reason = get_reason(
        *cluster.call(
            "outbox-0", "/v1/append", json.dumps({"transactions": [{"events": events}]}, ensure_ascii=False).encode()
        )
    )
    require(reason in ("ok", "LIMIT_EXCEEDED"), f"the append returned {reason}")
    seconds = measure_visibility(cluster, 140) or 140
    cpu_seconds = get_cpu_seconds(cluster, "document-0-0") - start_cpu_seconds
    print(
        f"the next write of another client was readable after {seconds:.1f} s, and the document host used {cpu_seconds:.1f} s of CPU; expected below {MAX_CPU_SECONDS} s"
    )
    sys.exit(1 if min(seconds, cpu_seconds) > MAX_CPU_SECONDS else 0)
