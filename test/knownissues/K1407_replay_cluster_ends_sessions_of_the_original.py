"""A replay cluster on the postgres engine ends the original's database sessions.

Bug: with the `postgres` engine, a host of the copy that has the same name and another address opens the original host's
schema. It terminates that host's database sessions, and only then finds that the schema belongs to another cluster, and
exits. The original shard stops serving and reloads, at each start of the copy, which a process manager repeats.

Cause: postgres.Backend.Load runs endAbandonedWriters before it compares the cluster_id, and getSchemaName has no
cluster_id.

--control gives the hosts of the copy other names.
"""

import pathlib
import shutil
import sys
import tempfile
import threading
import time

from harness import IS_CONTROL, get_reason, require
from local_postgres import Postgres, find_postgres
from site_cluster import Cluster


def run_check(postgres):
    store_settings = {"feature": dict(engine="postgres", postgres_url=postgres.url)}
    with Cluster(shard_count=2, store_settings=store_settings) as original:
        original.start_nodes()
        require(original.wait_until_serving(), "the cluster does not serve")
        schema = {"feature_groups": [{"name": "churn", "columns": [{"name": "risk", "type": "COLUMN_TYPE_INT64"}]}]}
        require(original.call_role("gateway", "/v1/schema", schema)[0] == 200, "ExtendSchema failed")
        events = [
            {"put_features": {"entity_id": f"customer-{index}", "group": "churn", "values": {"risk": 3}}}
            for index in range(200)
        ]
        is_stopped, reasons = threading.Event(), []

        def write_rows():
            while not is_stopped.is_set():
                original.append_events(events)

        def read_rows():
            while not is_stopped.wait(0.02):
                reasons.append(
                    get_reason(*original.read_context({"features": {"entity_id": f"customer-{len(reasons) % 200}"}}))
                )

        threads = [threading.Thread(target=target, daemon=True) for target in (write_rows, read_rows)]
        for thread in threads:
            thread.start()
        time.sleep(4)
        with Cluster(
            shard_count=2,
            store_settings=store_settings,
            settings=dict(cluster_id="replay", backup_url=original.config["backup_url"]),
        ) as copy:
            if IS_CONTROL:
                copy.config["stores"]["feature"]["replicas"][0]["name"] = "replay-feature-0"
                copy.write_config()
            status, output = copy.run_command("restore", "--from", "first")
            require(status == 0, output)
            copy.start_nodes()
            for _ in range(20):
                time.sleep(1)
                if exited_names := copy.list_exited_nodes():
                    copy.kill_nodes(*exited_names)
                    copy.start_nodes(*exited_names)
        is_stopped.set()
        for thread in threads:
            thread.join()
        termination_count = original.read_log("feature-0").count("terminating connection")
        failures = [reason for reason in reasons if reason != "ok"]
        print(
            f"the original host has lost {termination_count} sessions, and {len(failures)} of its {len(reasons)} reads failed {set(failures) or ''}, expected 0 and 0"
        )
        return 1 if termination_count else 0


directory = pathlib.Path(tempfile.mkdtemp(prefix="genpin-postgres-"))
directory.chmod(0o755)
try:
    with Postgres(find_postgres(), directory / "server") as server:
        sys.exit(run_check(server))
finally:
    shutil.rmtree(directory, ignore_errors=True)
