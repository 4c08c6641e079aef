"""A cluster of multi-shard hosts, with the operator's commands."""

import json
import shutil
import subprocess

from harness import Cluster


class HostCluster(Cluster):
    """Each store has host_count hosts, STORE-0-0 and so on, that each hold all shard_count shards."""

    def __init__(self, shard_count=1, host_count=1, member_count=1, **options):
        super().__init__(member_count=member_count, replica_count=host_count, **options)
        with open(self.config_path) as file:
            self.config = json.load(file)
        self.config.setdefault("backup_url", f"file://{self.directory}/backups?create_dir=true")
        self.config["outbox"].setdefault("partition_count", 1)
        for store in self.config["stores"].values():
            store["shard_count"] = shard_count
            for host in store["replicas"]:
                del host["shard"]
                host["shards"] = list(range(shard_count))
        self.write_config()

    def write_config(self):
        with open(self.config_path, "w") as file:
            json.dump(self.config, file)

    def kill_nodes(self, *names, erases_data=False):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()
            if erases_data:
                shutil.rmtree(f"{self.directory}/data/{name}", ignore_errors=True)

    def run_command(self, *arguments, timeout_seconds=60):
        """Return the exit status of a genpin command, or None after timeout_seconds, and its output."""
        try:
            result = subprocess.run(
                [self.binary, *arguments, "--config", self.config_path],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                timeout=timeout_seconds,
            )
            return result.returncode, result.stdout.decode()
        except subprocess.TimeoutExpired as error:
            return None, (error.stdout or b"").decode()
