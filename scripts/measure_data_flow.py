#!/usr/bin/env python3
"""Times an export, a move of the documents and genpin load --replace beside the `local` profile, and prints the read
p99 during each.

Usage: measure_data_flow.py SCORES_FILE [ARGUMENTS OF genpin-bench run...]

The file - leaves out the load. genpin and genpin-bench must be on PATH.
This writes a file of 40 million scores:
duckdb -c "COPY (SELECT range AS id, random()::FLOAT AS score FROM range(40000000)) TO 'scores.parquet'"
"""

import json
import os
import re
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

WARM_UP_SECONDS = 10
NORMAL_SECONDS = 20
DURATION_SECONDS = 240
# The new document host has only one of the two shards for this long.
PARTIAL_SECONDS = 10


def run_phase(command: list[str | Path]) -> tuple[float, float, int]:
    """Return the start time, the end time and the peak memory in MiB of command."""
    start_time = time.time()
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        sys.exit(f"{command} failed")
    return start_time, time.time(), usage.ru_maxrss // 1024


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def start_document_host(directory: Path, config: Path) -> subprocess.Popen[bytes]:
    """Join a host without shards, and wait until the cluster knows it."""
    seed_address = re.findall(r"\baddress: (\S+:\d+)", config.read_text())[0]
    command: list[str | Path] = ["genpin", "store", "--name", "spare", "--store", "document", "--join", seed_address]
    command += ["--address", find_free_address(), "--http-address", find_free_address()]
    host = subprocess.Popen([*command, "--data-directory", directory / "spare"], stderr=subprocess.DEVNULL)
    while host.poll() is None and b"spare" not in subprocess.check_output(["genpin", "status", "--config", config]):
        time.sleep(0.2)
    return host


def move_documents(config: Path) -> tuple[float, float, int]:
    """Like run_phase, for the move of both shards of one host to the spare one."""
    start_time = time.time()
    for shard in range(2):
        hosts = ["--from", "document-0-1", "--to", "spare"]
        run_phase(["genpin", "shards", "move", str(shard), *hosts, "--config", config])
        time.sleep(PARTIAL_SECONDS)
    return start_time, time.time(), 0


def measure_phases(directory: Path) -> None:
    command = ["genpin-bench", "run", "--profile", "local", "--details", "--json", "--data-directory", str(directory)]
    command += ["--warm-up", f"{WARM_UP_SECONDS}s", "--duration", f"{DURATION_SECONDS}s", *sys.argv[2:]]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as benchmark:
        assert benchmark.stderr is not None
        next(line for line in benchmark.stderr if "generating load" in line)
        config = next(directory.glob("*/cluster.yaml"))
        spare_host = start_document_host(directory, config)
        try:
            time.sleep(WARM_UP_SECONDS)
            phases = {"normal": run_phase(["sleep", str(NORMAL_SECONDS)])}
            phases["export"] = run_phase(["genpin", "export", directory / "export", "--config", config])
            phases["move"] = move_documents(config)
            if sys.argv[1] != "-":
                load = ["genpin", "load", sys.argv[1], "--group", "churn", "--id", "s{id}", "--replace"]
                phases["load"] = run_phase([*load, "--config", config])
            last_end_time = time.time()
            result = json.loads(benchmark.communicate()[0])
        finally:
            spare_host.kill()
            benchmark.terminate()
    phases["after"] = (last_end_time, time.time(), 0)
    for name, (start_time, end_time, memory_mib) in phases.items():
        seconds = [second for second in result["timeline"] if start_time <= second["unix_time"] <= end_time]
        p99s = [second["read_p99_ms"] for second in seconds] or [0]
        visibility_ms = max((second["slowest_visibility_ms"] for second in seconds), default=0)
        print(
            f"{name}: {end_time - start_time:.1f} s, {memory_mib} MiB; p99 of a second: "
            f"median {statistics.median(p99s):.1f} ms, worst {max(p99s):.1f} ms; visibility {visibility_ms:.0f} ms; "
            f"{sum(second['error_count'] for second in seconds)} errors"
        )
    file_bytes = sum(path.stat().st_size for path in directory.glob("export/**/*.parquet"))
    print(f"export: {file_bytes / 1e6:.0f} MB of files")
    print({key: result[key] for key in ["live_data_bytes", "error_count", "violation_count", "is_valid"]})


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        measure_phases(Path(temporary_directory))
