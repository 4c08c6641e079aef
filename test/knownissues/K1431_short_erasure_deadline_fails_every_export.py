"""With an erasure_deadline below 4 minutes, every export without --snapshot fails.

Bug: with a legal erasure_deadline below 4 minutes, every export without --snapshot fails with INVALID_ARGUMENT about a
ttl that the user has not given and cannot set.

Cause: holdNewestGeneration (internal/export/export.go) asks for the fixed ownSnapshotTTL of a minute, and a snapshot
may last a quarter of the deadline.

--control uses a deadline of 10 minutes.
"""

import sys

from harness import IS_CONTROL
from host_cluster import HostCluster

settings = dict(erasure_deadline="600s" if IS_CONTROL else "180s", lease_ttl="2s", grant_window="1s", margin="1s")
with HostCluster(settings=settings) as cluster:
    exit_status, output = cluster.run_command("export", f"{cluster.directory}/export")
    print(f"export exited {exit_status} with {' '.join(output.split())[:130]!r}, expected 0")
    sys.exit(int(exit_status != 0))
