"""A host logs and decodes the schema once for each shard.

Bug: every schema change writes the whole schema to a host's commit log once for each shard, in all three stores, and a
restart decodes one copy for each shard and change. With 128 shards and 80,000 columns, adding a column writes 236 MiB
on each host, and an empty graph host, which uses no column, needs gigabytes of memory to restart. At both limits one
change would be 8 GiB.

Cause: host.inbox gives each shard's slice the whole StoreControl, local.Backend.beginCommit encodes it into that
shard's record, and each checkpoint and each load has its own copy. Beginning and ending a backfill and each erasure
round change the control too.

--control has one shard.
"""

import sys

from harness import IS_CONTROL, require
from host_cluster import HostCluster
from read_load import get_directory_mib, measure_visibility

SHARD_COUNT, GROUP_COUNT, COLUMN_COUNT, CHANGE_COUNT, MAX_RSS_MIB = 1 if IS_CONTROL else 128, 80, 1_000, 2, 1_000
HOST = "graph-0-0"

with HostCluster(shard_count=SHARD_COUNT) as cluster:
    columns = [{"name": f"column_name_{index:06}", "type": "COLUMN_TYPE_FLOAT32"} for index in range(COLUMN_COUNT)]
    cluster.extend_schema(
        {"feature_groups": [{"name": f"group-{index}", "columns": columns} for index in range(GROUP_COUNT)]}
    )
    for index in range(CHANGE_COUNT):
        cluster.extend_schema({"feature_groups": [{"name": f"added-{index}", "columns": columns[:1]}]})
    require(measure_visibility(cluster, 60) is not None, "the schema changes were not published")
    disk_mib = get_directory_mib(f"{cluster.directory}/data/{HOST}")
    cluster.kill_nodes(HOST)
    cluster.peak_rss[HOST] = 0
    cluster.start_node(HOST)
    seconds = measure_visibility(cluster, 90)
    print(
        f"{HOST} holds one node, has {disk_mib:.0f} MiB on disk, and restarted in {seconds or 90:.0f} s with {cluster.peak_rss[HOST]} MiB of RSS; expected at most {MAX_RSS_MIB} MiB"
    )
    sys.exit(1 if cluster.peak_rss[HOST] > MAX_RSS_MIB else 0)
