"""`genpin export` hangs without a message while a shard is down, and keeps renewing its snapshot.

Bug: with the graph shard down, `export --timeout 2s` is still running after 100 s, has printed nothing, and its
snapshot of 60 s is still listed.

Cause: client.streamWithFailover retries STORE_LAGGING and STORE_UNAVAILABLE without a deadline, and export.exportShard
gives it the command's context.

--control restarts the shard after 3 s.
"""

import subprocess
import time

from bulk_check import PromiseViolation, run_check
from harness import IS_CONTROL

WAIT_SECONDS = 100


def check_export(cluster):
    cluster.append_and_publish([{"put_node": {"id": "contract-1", "type": "contract"}}])
    cluster.kill_node("graph-0")
    export = cluster.start_command("export", cluster.directory / "export", "--timeout", "2s")
    if IS_CONTROL:
        time.sleep(3)
        cluster.start_node("graph-0")
    try:
        return f"the export ended: {cluster.wait_for_command(export, WAIT_SECONDS)}"
    except subprocess.TimeoutExpired as timeout:
        if b"graph" in (timeout.stderr or b""):
            return "the export reports the store for which it waits"
        snapshot_names = [
            snapshot["name"] for snapshot in cluster.run_or_raise("snapshot", "list").get("snapshots", [])
        ]
        raise PromiseViolation(
            f"after {WAIT_SECONDS} s the export runs with the output {timeout.stderr!r} and holds {snapshot_names}, "
            "expected an error or a warning that names the graph store"
        ) from None


run_check(check_export)
