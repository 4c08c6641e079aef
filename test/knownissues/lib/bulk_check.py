"""Runs `genpin load` and `genpin export` against a new cluster, and turns a check's result into the exit status."""

import json
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from local_cluster import Cluster, wait_until


class PromiseViolation(Exception):
    """The product's behavior differs from the documented one."""


class BulkCluster(Cluster):
    def __init__(self, binary_path, directory, edit_config=lambda _: None, **options):
        super().__init__(binary_path, directory, **options)
        config = json.loads(self.config_path.read_text())
        edit_config(config)
        self.config_path.write_text(json.dumps(config))

    def start_command(self, *arguments):
        command = [self.binary_path, *map(str, arguments), "--config", self.config_path, "--json"]
        process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )
        self.processes[f"command-{process.pid}"] = process
        return process

    def wait_for_command(self, process, timeout_seconds=120):
        """Return the command's result and None once its writes are published, or None and its error message."""
        output, error_output = process.communicate(timeout=timeout_seconds)
        if process.returncode != 0:
            return None, " ".join(json.loads(error_output.strip().splitlines()[-1])["error"]["message"].split())
        result = json.loads(output or "{}")
        if "session_token" in result:
            self.wait_for_publication(result)
        return result, None

    def run_command(self, *arguments, timeout_seconds=120):
        return self.wait_for_command(self.start_command(*arguments), timeout_seconds)

    def run_or_raise(self, *arguments):
        result, error_message = self.run_command(*arguments)
        if error_message:
            raise RuntimeError(f"genpin {arguments[0]} failed: {error_message}")
        return result

    def wait_for_publication(self, receipt):
        request = {"features": {"entity_id": "probe"}, "session_token": receipt["session_token"]}
        wait_until(lambda: self.read_context(request), "the write is published", 60)

    def append_and_publish(self, events):
        self.wait_for_publication(self.append_events(events))

    def write_file(self, name, content):
        path = self.directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content if isinstance(content, bytes) else content.encode())
        return path

    def write_mapping(self, **table):
        return self.write_file("mapping.yaml", json.dumps({"tables": [{"table": "input", **table}]}))


def run_check(check, **cluster_options):
    """Exit with 1 if check raises PromiseViolation, with 2 after another error, and otherwise with 0."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with (
            tempfile.TemporaryDirectory(prefix="genpin-bulk-") as directory,
            BulkCluster(Path(sys.argv[1]).resolve(), Path(directory) / "cluster", **cluster_options) as cluster,
        ):
            print(check(cluster))
    except PromiseViolation as failure:
        print(failure)
        sys.exit(1)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
