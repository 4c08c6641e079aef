"""Measurements of a running cluster, and concurrent HTTP reads."""

import contextlib
import json
import os
import threading
import time
from pathlib import Path

from harness import get_reason, put_node


def get_cpu_seconds(cluster, name):
    fields = Path(f"/proc/{cluster.processes[name].pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def get_directory_mib(path):
    total = 0
    for directory, _, names in os.walk(path):
        for name in names:
            with contextlib.suppress(OSError):
                total += os.stat(os.path.join(directory, name)).st_blocks * 512
    return total / 2**20


def measure_visibility(cluster, timeout_seconds=30):
    """Return the seconds from the append of one node until a read sees it, or None after timeout_seconds."""
    start = time.monotonic()
    status, receipt = cluster.append([put_node("probe")], timeout=timeout_seconds)
    while status == 200 and time.monotonic() - start < timeout_seconds:
        if cluster.read({"walk": {"start_node_id": "probe"}, "session_token": receipt["session_token"]})[0] == 200:
            return time.monotonic() - start
        time.sleep(0.05)
    return None


class Senders:
    """Context manager with connection_count HTTP connections that each repeat request until the exit, or read_count times."""

    def __init__(self, cluster, request, connection_count, read_count=1_000_000, timeout_seconds=70):
        self.cluster, self.payload, self.read_count, self.timeout_seconds = (
            cluster,
            json.dumps(request).encode(),
            read_count,
            timeout_seconds,
        )
        self.outcomes, self.max_seconds, self.is_running = {}, 0, True
        self.threads = [threading.Thread(target=self.send_reads, daemon=True) for _ in range(connection_count)]
        self.barrier = threading.Barrier(connection_count)

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.is_running = False
        self.join_threads()

    def join_threads(self):
        for thread in self.threads:
            thread.join()

    def send_reads(self):
        connection = self.cluster.connect_http("gateway-0", self.timeout_seconds)
        self.barrier.wait()
        for _ in range(self.read_count):
            if not self.is_running:
                break
            start = time.monotonic()
            reason = get_reason(*self.cluster.read(self.payload, connection=connection, should_decode=False))
            self.outcomes[reason] = self.outcomes.get(reason, 0) + 1
            self.max_seconds = max(self.max_seconds, time.monotonic() - start)
            if reason != "ok":
                time.sleep(0.1)
        connection.close()
