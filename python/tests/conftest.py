"""Runs one demo cluster for all tests, and one with TLS for those that need it."""

import json
import re
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest

import genpin

REPOSITORY = Path(__file__).parents[2]


@pytest.fixture(scope="session")
def binary(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("bin") / "genpin"
    subprocess.run(["go", "build", "-o", path, "./cmd/genpin"], cwd=REPOSITORY, check=True)
    return path


@contextmanager
def run_cluster(binary: Path, directory: Path, *flags: str) -> Iterator[dict[str, Any]]:
    command = [binary, "up", "--directory", directory, "--port", "0", "--json", *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout is not None
            yield json.loads(process.stdout.readline())
        finally:
            process.send_signal(signal.SIGINT)


@pytest.fixture(scope="session")
def cluster(binary: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[str, Any]]:
    with run_cluster(binary, tmp_path_factory.mktemp("cluster"), "--demo") as description:
        yield description


@pytest.fixture(scope="module")
def secure_cluster(
    binary: Path, cluster: dict[str, Any], tmp_path_factory: pytest.TempPathFactory
) -> Iterator[dict[str, Any]]:
    """A cluster of the demo's shape. `genpin up` moves it to free ports."""
    directory, other_directory = tmp_path_factory.mktemp("secure"), tmp_path_factory.mktemp("other")
    demo_config = Path(cluster["config_path"])
    config = demo_config.read_text().replace(str(demo_config.parent), str(directory))
    for path in (directory / "cluster.yaml", other_directory / "cluster.yaml"):
        path.write_text(config + "security: {tls_directory: tls, token_file: tokens.yaml}\n")
        subprocess.run([binary, "certificates", "--config", path], check=True, capture_output=True)
    token = re.findall(r"name: administrator\s+token: (\S+)", (directory / "tokens.yaml").read_text())[0]
    with run_cluster(binary, directory) as description:
        ca_files = {"ca_file": directory / "tls/ca.crt", "other_ca_file": other_directory / "tls/ca.crt"}
        yield description | ca_files | {"token": token}


@pytest.fixture
def client(cluster: dict[str, Any]) -> Iterator[genpin.Client]:
    with genpin.Client(cluster["gateway_addresses"], timeout=30) as connected:
        yield connected
