"""After an initial load and overwrites, a host uses more disk than 2.1 x (data + history) + 1.25 x one shard.

A disk of that size would stay full. The control leaves out the overwrites.
"""

import contextlib
import os
import sys
import threading
import time
from pathlib import Path

from harness import put_node
from ops_cluster import IS_CONTROL, OpsCluster, wait_until

SHARD_COUNT = 4
MAX_DISK_RATIO = 2.1 + 1.25 / SHARD_COUNT
# The short retention and the interval between overwrites keep the history small beside the data.
SETTINGS = {"lease_ttl": "500ms", "grant_window": "250ms", "margin": "250ms"}
OVERWRITE_INTERVAL_SECONDS = 0.04


def sum_graph_reports(*fields: str) -> int:
    replicas = cluster.call("gateway-0", "/v1/status")[1]["coordinators"][0]["replicas"]
    reports = [replica["report"] for replica in replicas if replica["report"]["identity"]["store"] == "STORE_GRAPH"]
    return sum(int(report.get(field, 0)) for report in reports for field in fields)


def sample_disk_usage(samples: list[int]) -> None:
    directory = Path(cluster.directory, "data", "graph-0-0")
    while cluster.is_running:
        with contextlib.suppress(FileNotFoundError):
            samples.append(sum(path.stat().st_blocks * 512 for path in directory.rglob("*")))
        time.sleep(0.002)


with OpsCluster(
    member_count=1,
    replica_count=1,
    host_shard_count=SHARD_COUNT,
    outbox_settings={"partition_count": 1},
    settings=SETTINGS,
) as cluster:
    for _ in range(60):
        cluster.append_visible([put_node(os.urandom(120).hex(), p=os.urandom(300).hex()) for _ in range(1500)])
    disk_samples: list[int] = []
    threading.Thread(target=sample_disk_usage, args=(disk_samples,), daemon=True).start()
    assert wait_until(lambda: disk_samples and sum_graph_reports("history_bytes") < 4 << 20)

    for _ in range(0 if IS_CONTROL else 430):
        status, body = cluster.append([put_node(f"hot-{index}", p=os.urandom(5000).hex()) for index in range(20)])
        assert status == 200, body
        time.sleep(OVERWRITE_INTERVAL_SECONDS)

    data_bytes = sum_graph_reports("live_bytes", "history_bytes")
    ratio = max(disk_samples) / data_bytes
    print(
        f"the peak is {ratio:.2f} x {data_bytes >> 20} MiB of data and history, expected at most {MAX_DISK_RATIO:.2f} x"
    )
    sys.exit(int(ratio > MAX_DISK_RATIO))
