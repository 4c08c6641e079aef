#!/usr/bin/env python3
"""Times genpin export and genpin load --replace beside the `local` profile, and prints the read p99 during each.

Usage: measure_data_flow.py SCORES_FILE [ARGUMENTS OF genpin-bench run...]

genpin and genpin-bench must be on PATH. This writes a file of 40 million scores:
duckdb -c "COPY (SELECT range AS id, random()::FLOAT AS score FROM range(40000000)) TO 'scores.parquet'"
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

WARM_UP_SECONDS = 10
NORMAL_SECONDS = 20
DURATION_SECONDS = 200


def run_phase(command: list[str | Path]) -> tuple[float, float, int]:
    """Return the start time, the end time and the peak memory in MiB of command."""
    start_time = time.time()
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        sys.exit(f"{command} failed")
    return start_time, time.time(), usage.ru_maxrss // 1024


def measure_phases(directory: Path) -> None:
    command = ["genpin-bench", "run", "--profile", "local", "--details", "--json", "--data-directory", str(directory)]
    command += ["--warm-up", f"{WARM_UP_SECONDS}s", "--duration", f"{DURATION_SECONDS}s", *sys.argv[2:]]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as benchmark:
        assert benchmark.stderr is not None
        next(line for line in benchmark.stderr if "generating load" in line)
        connection: list[str | Path] = ["--config", next(directory.glob("*/cluster.yaml"))]
        time.sleep(WARM_UP_SECONDS)
        phases = {"normal": run_phase(["sleep", str(NORMAL_SECONDS)])}
        phases["export"] = run_phase(["genpin", "export", directory / "export", *connection])
        load: list[str | Path] = ["genpin", "load", sys.argv[1], "--group", "churn", "--id", "s{id}", "--replace"]
        phases["load"] = run_phase(load + connection)
        result = json.loads(benchmark.communicate()[0])
    phases["after"] = (phases["load"][1], time.time(), 0)
    for name, (start_time, end_time, memory_mib) in phases.items():
        seconds = [second for second in result["timeline"] if start_time <= second["unix_time"] <= end_time]
        p99s = [second["read_p99_ms"] for second in seconds] or [0]
        visibility_ms = max((second["slowest_visibility_ms"] for second in seconds), default=0)
        print(
            f"{name}: {end_time - start_time:.1f} s, {memory_mib} MiB; p99 of a second: "
            f"median {statistics.median(p99s):.1f} ms, worst {max(p99s):.1f} ms; visibility {visibility_ms:.0f} ms"
        )
    file_bytes = sum(path.stat().st_size for path in directory.glob("export/**/*.parquet"))
    print(f"export: {file_bytes / 1e6:.0f} MB of files")
    print({key: result[key] for key in ["live_data_bytes", "error_count", "violation_count", "is_valid"]})


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        measure_phases(Path(temporary_directory))
