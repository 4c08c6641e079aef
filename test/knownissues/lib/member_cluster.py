"""A cluster with any number of outbox sets, members and sites, whose nodes can join, and the operator's commands."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import traceback

from harness import MAX_TOTAL_RSS_MIB, Cluster, allocate_ports, encode_field
from local_cluster import call_grpc


def report_setup_exception(_exception_type, exception, _traceback):
    """Give an uncaught exception the exit status of a failed setup, because 1 means that the bug has shown."""
    traceback.print_exception(exception)
    print(f"setup failed: {exception!r}", flush=True)
    os._exit(2)


sys.excepthook = report_setup_exception


def report_result(is_kept, description):
    print(description)
    sys.exit(0 if is_kept else 1)


class MemberCluster(Cluster):
    """Set 0 has the nodes outbox-N, set S has outbox-S-N, and each store has the hosts STORE-N with every shard."""

    def __init__(
        self,
        outbox_count=3,
        coordinator_count=3,
        set_count=1,
        host_count=1,
        gateway_count=1,
        shard_count=1,
        partition_count=None,
        sites=(),
        settings=None,
        store_settings=None,
    ):
        self.max_total_rss_mib = MAX_TOTAL_RSS_MIB
        self.binary = os.path.abspath(sys.argv[1])
        self.directory = tempfile.mkdtemp(prefix="genpin-repro-")
        self.config_path = os.path.join(self.directory, "cluster.yaml")
        self.nodes, self.processes, self.peak_rss, self.arguments = {}, {}, {}, {}
        self.is_running, self.exceeded_memory, self.tls_context, self.tokens = True, False, None, {}

        def describe_nodes(role, prefix, count, set_index=0, **fields):
            return [
                self.describe_node(role, f"{prefix}-{index}", sites[index % len(sites)] if sites else None, set_index)
                | fields
                for index in range(count)
            ]

        self.config = dict(
            cluster_id="repro", data_directory="data", backup_url=f"file://{self.directory}/backups?create_dir=true"
        )
        self.config["outbox"] = dict(
            partition_count=partition_count or set_count,
            sets=[
                dict(nodes=describe_nodes("outbox", f"outbox-{index}" if index else "outbox", outbox_count, index))
                for index in range(set_count)
            ],
        )
        self.config["coordinators"] = describe_nodes("coordinator", "coordinator", coordinator_count)
        self.config["gateways"] = describe_nodes("gateway", "gateway", gateway_count)
        self.config["stores"] = {
            store: dict(
                shard_count=shard_count,
                replicas=describe_nodes("store", store, host_count, shards=list(range(shard_count))),
                **(store_settings or {}),
            )
            for store in ("feature", "graph", "document")
        }
        self.write_config(**(settings or {}))

    def describe_node(self, role, name, site=None, set_index=0):
        """Allocate a node's addresses, and return its entry for the cluster file."""
        addresses = [
            address for port in allocate_ports(50) if f"'{(address := f'127.0.0.1:{port}')}'" not in str(self.nodes)
        ]
        entry = dict(name=name, address=addresses[0], http_address=addresses[1]) | (dict(site=site) if site else {})
        self.nodes[name] = dict(entry, role=role, set=set_index)
        return entry

    def write_config(self, **settings):
        self.config.update(settings)
        with open(self.config_path, "w") as file:
            json.dump(self.config, file)

    def get_data_directory(self, name):
        return f"{self.directory}/data/{name}"

    def start_node(self, name):
        arguments = self.arguments.get(name, ["--config", self.config_path])
        with open(f"{self.directory}/{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                [self.binary, self.nodes[name]["role"], "--name", name, *arguments], stdout=log, stderr=log
            )

    def join_node(self, role, name, contact_names, site=None, set_index=0, extra_arguments=()):
        """Start a new node with --join and the addresses of contact_names."""
        if name not in self.nodes:
            self.describe_node(role, name, site, set_index)
        node = self.nodes[name]
        arguments = [
            "--join",
            ",".join(self.nodes[contact]["address"] for contact in contact_names),
            "--address",
            node["address"],
            "--http-address",
            node["http_address"],
            *extra_arguments,
        ]
        arguments += ["--data-directory", self.get_data_directory(name)] if role != "gateway" else []
        arguments += ["--set", str(set_index)] if role == "outbox" else []
        self.arguments[name] = arguments + (["--site", site] if site else [])
        self.start_node(name)

    def kill_nodes(self, *names, erases_data=False):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()
            if erases_data:
                shutil.rmtree(self.get_data_directory(name), ignore_errors=True)

    def set_faults(self, name, message):
        """Call FaultService.SetFaults. The cluster needs fault_injection: true."""
        call_grpc(int(self.nodes[name]["address"].split(":")[1]), "/genpin.v1.FaultService/SetFaults", message)

    def set_partition(self, name, blocked_senders=(), blocked_receivers=()):
        names = b"".join(
            [encode_field(1, other) for other in blocked_senders]
            + [encode_field(2, other) for other in blocked_receivers]
        )
        self.set_faults(name, encode_field(4, names))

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

    def append_at(self, name, events, timeout=8):
        return self.call(name, "/v1/append", {"transactions": [{"events": events}]}, timeout=timeout)

    def read_at(self, name, node_id, timeout=8, **fields):
        return self.call(name, "/v1/context", {"walk": {"start_node_id": node_id}} | fields, timeout=timeout)
