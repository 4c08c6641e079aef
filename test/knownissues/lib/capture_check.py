"""Common set-up of the checks of PostgreSQL capture: one source, one cluster, and the exit statuses."""

import contextlib
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from local_cluster import ApiError, Cluster, wait_until
from local_postgres import Postgres, find_postgres


class PromiseViolation(Exception):
    """The product's answer breaks a promise. The message has the actual and the expected value."""


def try_read(cluster, request):
    """Return (response, None), or (None, reason) if the read fails."""
    try:
        return cluster.read_context(request), None
    except ApiError as error:
        return None, error.reason or str(error)


@contextlib.contextmanager
def hold_open_transaction(source):
    """Keep one transaction with a transaction id open in the source, on a table that capture does not map."""
    source.execute_sql("CREATE TABLE IF NOT EXISTS unmapped_jobs (id int)")
    command = [source.program_directory / "psql", "--no-psqlrc", "--quiet", source.url]
    session = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
    try:
        session.stdin.write("BEGIN; INSERT INTO unmapped_jobs VALUES (1);\n")
        session.stdin.flush()
        query = "SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction' AND backend_xid IS NOT NULL"
        wait_until(lambda: source.execute_sql(query) != "0", "the transaction is open")
        yield
    finally:
        session.stdin.close()
        session.wait(timeout=10)


def run_capture_check(check, source_settings=None, **cluster_options):
    """Call check(source, cluster, is_control). Exit 0 if it returns, 1 at PromiseViolation, and 2 at any other error."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    binary_path, is_control = Path(sys.argv[1]).resolve(), "--control" in sys.argv[2:]
    with tempfile.TemporaryDirectory(prefix="genpin-capture-") as directory:
        work_directory = Path(directory)
        work_directory.chmod(0o755)
        try:
            with (
                Postgres(find_postgres(), work_directory / "source", settings=source_settings) as source,
                Cluster(binary_path, work_directory / "cluster", **cluster_options) as cluster,
            ):
                try:
                    print(check(source, cluster, is_control))
                except Exception:
                    if "capture" in cluster.processes:
                        print("end of capture's log:\n" + cluster.read_log("capture")[-1500:])
                    raise
        except PromiseViolation as violation:
            print(violation)
            sys.exit(1)
        except Exception as error:
            traceback.print_exc()
            print(f"setup failed: {error}")
            sys.exit(2)
