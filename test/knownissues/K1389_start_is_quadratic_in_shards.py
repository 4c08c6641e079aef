"""The coordinator's work at a start is quadratic in the number of shards.

Bug: an empty cluster with 4,096 shards in each store, on one host each, answers no read for 80 s or more. The hosts
serve all shards after half a minute, but the coordinator keeps a processor busy and says that "no replica has finished
restoring". With a tenth of the shards it needs half a second of CPU.

Cause: while its shards start, a host sends a report of all its shards after each change of one. The coordinator applies
every queued report in order, although only the newest matters, so its work grows with the square of the shards.

--control has 410 shards. The script needs 5 GiB of memory.
"""

import sys
import threading
import time

from harness import IS_CONTROL, get_reason
from host_cluster import HostCluster
from read_load import get_cpu_seconds

SHARD_COUNT, TIMEOUT_SECONDS, MAX_CPU_SECONDS = 410 if IS_CONTROL else 4_096, 120, 25

cluster = HostCluster(shard_count=SHARD_COUNT)
try:
    for name in cluster.nodes:
        cluster.start_node(name)
    threading.Thread(target=cluster.monitor_memory, daemon=True).start()
    start, reason = time.monotonic(), None
    while reason != "ok" and time.monotonic() - start < TIMEOUT_SECONDS:
        time.sleep(0.5)
        reason = get_reason(*cluster.read({"walk": {"start_node_id": "ann"}}, timeout=7))
    cpu_seconds = get_cpu_seconds(cluster, "coordinator-0")
    print(
        f"with {SHARD_COUNT} shards, a read returned {reason} after {time.monotonic() - start:.0f} s, and the coordinator had used "
        f"{cpu_seconds:.1f} s of CPU; expected ok, and at most {MAX_CPU_SECONDS} s"
    )
finally:
    cluster.__exit__()
sys.exit(1 if reason != "ok" or cpu_seconds > MAX_CPU_SECONDS else 0)
