"""Concurrent reads of named features exhaust the gateway's memory.

Bug: a read of the features of 100 entities counts with the size of their packed rows. With a wide group of flags and
nulls that is below 1 MiB, so it is no large read, although its response with column names has tens of MiB. The gateway
builds all such responses at once, each completely, before any limit applies. One round of reads on 200 connections
takes it beyond 4 GiB, where this script ends it.

Cause: read.Read.Complete calls rewriteFeatures, which has no limit, after the loop has admitted and released the read
by GetRetainedBytes. checkResponseSize follows the rewrite, and readService.executeRead runs it outside largeWork.

--control makes the same reads with "packed": true.
"""

import sys

from harness import IS_CONTROL, OrdinaryReader
from host_cluster import HostCluster
from read_load import Senders

COLUMN_COUNT, NAME_BYTES, ENTITY_COUNT, CONNECTION_COUNT, MAX_GATEWAY_MIB = 5_000, 60, 100, 200, 2_500

with HostCluster(max_total_rss_mib=4_800) as cluster:
    names = [f"has_used_service_{index}_".ljust(NAME_BYTES, "x") for index in range(COLUMN_COUNT)]
    cluster.extend_schema(
        {
            "feature_groups": [
                {"name": "flags", "columns": [{"name": name, "type": "COLUMN_TYPE_BOOL"} for name in names]}
            ]
        }
    )
    values = {name: True if index % 10 == 0 else None for index, name in enumerate(names)}
    for first in range(0, ENTITY_COUNT, 10):
        cluster.append_visible(
            [
                {"put_features": {"entity_id": f"customer-{index}", "group": "flags", "values": values}}
                for index in range(first, first + 10)
            ]
        )
    request = {
        "features": {"entities": [{"id": f"customer-{index}"} for index in range(ENTITY_COUNT)], "packed": IS_CONTROL}
    }
    status, body = cluster.read(request, should_decode=False)
    print(f"one read: HTTP {status}, {len(body) / 2**20:.1f} MiB")
    with OrdinaryReader(cluster) as reader, Senders(cluster, request, CONNECTION_COUNT, read_count=1) as senders:
        senders.join_threads()
    peak_mib = cluster.peak_rss["gateway-0"]
    print(f"the reads: {senders.outcomes}\n{reader.summarize_samples()}")
    print(
        f"the gateway's RSS reached {peak_mib} MiB{', where it was killed' if cluster.exceeded_memory else ''}; expected at most {MAX_GATEWAY_MIB} MiB"
    )
    sys.exit(1 if peak_mib > MAX_GATEWAY_MIB else 0)
