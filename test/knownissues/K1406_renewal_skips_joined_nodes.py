"""A renewal skips the certificates of nodes that are not in the cluster file.

Bug: a node is added as docs/operations.md shows, with "genpin certificates --node" and --join. A renewal then reports
success and replaces every certificate in the directory except that node's, which expires at its old date.

Cause: security.Generate issues certificates only for the nodes of the cluster file, and a node that joins is not in it.

--control examines a gateway of the cluster file. The script also passes if the renewal names the node that it leaves
out.
"""

import subprocess
from pathlib import Path

from harness import IS_CONTROL, allocate_ports
from secured_cluster import SecuredCluster, require, run_main


def check():
    with SecuredCluster([]) as cluster:
        address, http_address = (f"127.0.0.1:{port}" for port in allocate_ports(2))
        command = [cluster.binary, "certificates", "--config", cluster.config_path]
        subprocess.run([*command, "--node", "gateway-9", "--address", address], check=True, capture_output=True)
        cluster.processes["gateway-9"] = subprocess.Popen(
            [
                cluster.binary,
                "gateway",
                "--name",
                "gateway-9",
                "--join",
                cluster.nodes["gateway-0"]["address"],
                "--address",
                address,
                "--http-address",
                http_address,
                "--tls-directory",
                cluster.directory + "/tls",
                "--token-file",
                cluster.directory + "/tokens.yaml",
            ],
            stderr=subprocess.PIPE,
            text=True,
        )
        require(any("listening" in line for line in cluster.processes["gateway-9"].stderr), "the gateway did not join")
        name = "gateway-0" if IS_CONTROL else "gateway-9"
        path = Path(cluster.directory, "tls", f"node-{name}.crt")
        previous = path.read_text()
        renewal = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if path.read_text() == previous and name not in renewal.stdout:
            return f"the renewal exited with {renewal.returncode} and left {path.name} unchanged without a message, expected a new certificate"


run_main(check)
