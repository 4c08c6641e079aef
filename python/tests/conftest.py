"""Runs one demo cluster for all tests."""

import json
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

import genpin

REPOSITORY = Path(__file__).parents[2]


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[str, Any]]:
    directory = tmp_path_factory.mktemp("cluster")
    binary = directory / "genpin"
    subprocess.run(["go", "build", "-o", binary, "./cmd/genpin"], cwd=REPOSITORY, check=True)
    command = [binary, "up", "--demo", "--directory", directory / "data", "--port", "0", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout is not None
            yield json.loads(process.stdout.readline())
        finally:
            process.send_signal(signal.SIGINT)


@pytest.fixture
def client(cluster: dict[str, Any]) -> Iterator[genpin.Client]:
    with genpin.Client(cluster["gateway_addresses"], timeout=30) as connected:
        yield connected
