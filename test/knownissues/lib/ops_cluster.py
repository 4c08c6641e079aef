"""A cluster with any topology, for operator procedures."""

import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from harness import Cluster, allocate_ports

IS_CONTROL = "--control" in sys.argv


def wait_until(is_satisfied, timeout=30):
    deadline = time.time() + timeout
    while time.time() < deadline:
        if is_satisfied():
            return True
        time.sleep(0.1)
    return False


class OpsCluster(Cluster):
    """Has replica_count single-shard processes for each shard, in the file format of a358601.

    With host_shard_count, each store instead has replica_count hosts that hold that many shards each.
    """

    def __init__(self, set_count=1, member_count=3, host_shard_count: int = 0, **options):
        super().__init__(member_count=member_count, **options)
        self.config, self.binaries = json.loads(Path(self.config_path).read_text()), {}
        self.config["backup_url"] = f"file://{self.directory}/backups?create_dir=true&no_tmp_dir=true"
        for index in range(1, set_count):
            self.config["outbox"]["sets"].append(
                {
                    "nodes": [
                        self.create_node("outbox", f"outbox-{index * member_count + i}") for i in range(member_count)
                    ]
                }
            )
        if host_shard_count:
            for store in self.config["stores"].values():
                store["shard_count"] = host_shard_count
                for replica in store["replicas"]:
                    del replica["shard"]
                    replica["shards"] = list(range(host_shard_count))
        self.write_config()

    def create_node(self, role, name, **extra):
        free = [address for port in allocate_ports(200) if (address := f"127.0.0.1:{port}") not in str(self.nodes)]
        node = dict(name=name, address=free[0], http_address=free[1], **extra)
        self.nodes[name] = dict(node, role=role)
        return node

    def write_config(self):
        with open(self.config_path + ".tmp", "w") as file:
            json.dump(self.config, file)
        os.rename(self.config_path + ".tmp", self.config_path)

    def start_node(self, name):
        with open(f"{self.directory}/{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                [
                    self.binaries.get(name, self.binary),
                    self.nodes[name]["role"],
                    "--config",
                    self.config_path,
                    "--name",
                    name,
                ],
                stdout=log,
                stderr=log,
            )

    def start_nodes(self, *names: str) -> None:
        for name in names:
            self.start_node(name)

    def list_names(self, *prefixes: str) -> list[str]:
        return [name for name in self.nodes if name.startswith(prefixes)]

    def kill_nodes(self, *names, erases_data=False):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()
            if erases_data:
                shutil.rmtree(f"{self.directory}/data/{name}", ignore_errors=True)

    def run_command(self, *arguments, timeout=60):
        """Returns the exit status, or None after the timeout, and the output."""
        try:
            result = subprocess.run(
                [self.binary, *arguments, "--config", self.config_path],
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                timeout=timeout,
            )
            return result.returncode, result.stdout.decode()
        except subprocess.TimeoutExpired as error:
            return None, (error.stdout or b"").decode()

    def restore_cluster(self):
        """Follows docs/operations.md, Restoring a lost cluster, and returns the result of run_command."""
        self.kill_nodes(*self.nodes, erases_data=True)
        lost_id = self.config["cluster_id"]
        self.config["cluster_id"] += "-2"
        self.write_config()
        result = self.run_command("restore", "--from", lost_id)
        if result[0] == 0:
            for name in self.nodes:
                self.start_node(name)
            self.wait_until_serving()
        return result

    def has_node(self, node_id):
        status, body = self.read({"walk": {"start_node_id": node_id}})
        assert status == 200, body
        return "start" in body["walk"]
