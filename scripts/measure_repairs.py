#!/usr/bin/env python3
"""Times the repairs of a local cluster on the disk engine, and prints their rates and CPU time. Linux only.

Usage: measure_repairs.py BINARY_DIRECTORY rebuild|split|backup|restore [ARGUMENTS OF genpin-bench run...]

The sizes are those of the live keys and values. A rebuild copies graph-0-0 to graph-0-1. The CPU time excludes what a
host uses for the load alone. With PROFILE_DIRECTORY set, the CPU profiles of a repair's first seconds are saved there.
"""

import atexit
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from typing import Any

MIB = 1 << 20
GIB = 1 << 30
TIMEOUT_SECONDS = 600
PROFILE_SECONDS = 3
SETTINGS = ["customer_count=1500000", "owner_count=1000", "document_count=1000", "shape.replica_count=2"]
SMALL_FEATURES = "features_per_group=2"
# The caches hold a small part of the data, as at full size.
SMALL_CACHES = [f"cluster_settings.stores.{store}.cache_size=128MiB" for store in ["feature", "graph"]]
GRAPH_HOSTS = ["graph-0-0", "graph-0-1"]
GRAPH_SHARD_COUNT = 12
# The second graph host logs these at the start of a repair.
FIRST_MESSAGES = {"rebuild": "loaded data", "split": "copied the half of a shard"}
STEPS = {
    "rebuild": ["wait 10s", "select node graph-0-1", "kill node", "erase-disk node", "start node", "await-replicas"],
    "split": ["wait 10s", "split graph", "await-splits"],
    "backup": ["wait 35s"],
    "restore": ["wait 45s"],
}
# A host spreads the first backups of its shards over this interval, if it backs up 1 GiB or more.
CHECKPOINT_INTERVALS = {"backup": "1m", "restore": "90s"}


def wait_until(get_result: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := get_result()):
        if time.monotonic() > deadline:
            sys.exit(f"a condition did not hold within {TIMEOUT_SECONDS} s")
        time.sleep(0.1)
    return result


def read_cpu_seconds(process_id: int | str) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def get_status(binaries: Path, config: Path) -> dict[str, Any]:
    """Return the status of the only coordinator, or an empty one."""
    result = subprocess.run([binaries / "genpin", "status", "--json", "--config", config], capture_output=True)
    coordinators = json.loads(result.stdout).get("coordinators") if result.returncode == 0 else None
    return coordinators[0] if coordinators else {}


def find_log_times(log: Path, message: str, after_time: float) -> list[tuple[float, float]]:
    """Return the start and end times of the log's operations that match message and began after after_time."""
    units = {"m": 60.0, "s": 1.0, "ms": 1e-3, "µs": 1e-6}
    times = []
    for end, duration in re.findall(rf'time=(\S+) .*msg="{message}.* duration=(\S+)', log.read_text()):
        end_time = datetime.fromisoformat(end).timestamp()
        seconds = sum(float(count) * units[unit] for count, unit in re.findall(r"([\d.]+)(\D+)", duration))
        times.append((end_time - seconds, end_time))
    return [period for period in times if period[0] > after_time]


def save_profiles(config: Path, names: list[str]) -> None:
    if directory := os.environ.get("PROFILE_DIRECTORY"):
        addresses = dict(re.findall(r"name: (\S+)\n(?:.*\n){1,2}? *http_address: (\S+)", config.read_text()))
        for name in names:
            url = f"http://{addresses[name]}/debug/pprof/profile?seconds={PROFILE_SECONDS}"
            threading.Thread(target=urllib.request.urlretrieve, args=(url, f"{directory}/{name}.pprof")).start()


class CpuSampler:
    """Samples the CPU time of the benchmark's graph hosts, over their restarts."""

    def __init__(self, benchmark: subprocess.Popen[str]) -> None:
        self.samples: dict[str, list[tuple[float, float]]] = {}
        threading.Thread(target=self.collect_samples, args=(benchmark,), daemon=True).start()

    def collect_samples(self, benchmark: subprocess.Popen[str]) -> None:
        seconds_by_process: dict[str, dict[str, float]] = {}
        while benchmark.poll() is None:
            try:
                lists = Path(f"/proc/{benchmark.pid}/task").glob("*/children")
                for child in " ".join(path.read_text() for path in lists).split():
                    if name := re.search(r"graph-0-\d", Path(f"/proc/{child}/cmdline").read_text()):
                        processes = seconds_by_process.setdefault(name[0], {})
                        processes[child] = read_cpu_seconds(child)
                        self.samples.setdefault(name[0], []).append((time.time(), sum(processes.values())))
            except OSError:
                pass  # A thread or a process has ended.
            time.sleep(0.05)

    def get_seconds(self, name: str, start_time: float, end_time: float) -> float:
        values = [seconds for sample_time, seconds in self.samples[name] if start_time <= sample_time <= end_time]
        return values[-1] - values[0] if values else 0


def measure_repair(binaries: Path, mode: str, directory: Path) -> None:
    schedule = directory / "schedule.yaml"
    schedule.write_text(json.dumps({"duration": "5s", "scenarios": [{"name": mode, "steps": STEPS[mode]}]}))
    settings = SETTINGS + SMALL_CACHES + ([] if mode == "restore" else [SMALL_FEATURES])
    settings.append(f"cluster_settings.checkpoint.interval={CHECKPOINT_INTERVALS.get(mode, '100h')}")
    command: list[str | Path] = [binaries / "genpin-bench", "run", "--profile", "local-disk", "--json", "--keep-data"]
    command += ["--set=reads_per_second=[1000]", "--events-per-second", "20000", "--warm-up", "3s", "--duration", "5s"]
    command += ["--faults", schedule, "--data-directory", directory, *(f"--set={setting}" for setting in settings)]
    benchmark = subprocess.Popen([*command, *sys.argv[3:]], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert benchmark.stderr is not None
    atexit.register(benchmark.terminate)
    sampler = CpuSampler(benchmark)
    next(line for line in benchmark.stderr if "generating load" in line)
    load_time = time.time()
    config = next(directory.glob("*/cluster.yaml"))
    # The hosts apply and flush the rest of the initial load meanwhile.
    time.sleep(8)
    reports = [replica["report"] for replica in get_status(binaries, config)["replicas"]]
    graph_bytes = sum(int(report["live_bytes"]) for report in reports if report["identity"]["node"] == "graph-0-0")
    logs = [config.parent / "logs" / f"{name}.log" for name in GRAPH_HOSTS]
    if mode in FIRST_MESSAGES:
        wait_until(lambda: benchmark.poll() is not None or find_log_times(logs[1], FIRST_MESSAGES[mode], load_time))
        save_profiles(config, GRAPH_HOSTS)
    output, errors = benchmark.communicate()
    if benchmark.returncode != 0:
        sys.exit(errors + output)
    result = json.loads(output)
    print({key: result[key] for key in ["read_p99_ms", "error_count", "violation_count", "steal_cores", "is_valid"]})
    if mode == "restore":
        measure_restore(binaries, config)
        return
    if mode == "backup":
        full_backup = "wrote backup.* parent_generation=0"
        times = [period for log in logs for period in find_log_times(log, full_backup, load_time + 8)]
        if not times:
            sys.exit("no full backup was written after the initial load")
        byte_count = graph_bytes * len(times) // GRAPH_SHARD_COUNT
        seconds = sum(end - start for start, end in times)
    else:
        times = find_log_times(logs[1], "restored data" if mode == "rebuild" else FIRST_MESSAGES[mode], load_time)
        start_time, end_time = min(times)[0], max(end for _, end in times)
        byte_count, seconds = graph_bytes, end_time - start_time
        load_cores = sampler.get_seconds(GRAPH_HOSTS[0], load_time + 8, load_time + 12) / 4
        for name in GRAPH_HOSTS:
            cpu_seconds = sampler.get_seconds(name, start_time, end_time) - load_cores * seconds
            print(f"{name}: {cpu_seconds / byte_count * GIB:.1f} CPU s/GiB, beside {load_cores:.2f} cores of load")
    print(f"{mode}: {byte_count / MIB:.0f} MiB in {seconds:.1f} s, {byte_count / MIB / seconds:.1f} MiB/s")


def measure_restore(binaries: Path, lost_config: Path) -> None:
    """Restore the stopped cluster, and wait until every replica has caught up."""
    directory, text = lost_config.parent, lost_config.read_text()
    names = re.findall(r"name: (\S+)", text)
    for name in names:
        shutil.rmtree(directory / name, ignore_errors=True)
    lost_id = re.findall(r"cluster_id: (\S+)", text)[0]
    config = directory / "restored.yaml"
    config.write_text(text.replace(lost_id, "restored"))
    start_time = time.time()
    command: list[str | Path] = [binaries / "genpin", "restore", "--config", config, "--from", lost_id]
    _, status, usage = os.wait4(subprocess.Popen(command, stdout=subprocess.DEVNULL).pid, 0)
    if status != 0:
        sys.exit("genpin restore failed")
    copy_time = time.time()
    for suffix in ["checkpoint", "segment"]:
        byte_count = sum(path.stat().st_size for path in directory.glob(f"_backups/restored/**/*.{suffix}"))
        print(f"{suffix} objects: {byte_count / MIB:.0f} MiB")
    print(f"copy: {copy_time - start_time:.1f} s, {sum(usage[:2]):.1f} CPU s")
    nodes = {}
    try:
        for name in names:
            role = "store" if name.count("-") == 2 else name.split("-")[0]
            command = [binaries / "genpin", role, "--name", name, "--config", config]
            with open(directory / "logs" / f"restored-{name}.log", "w") as log:
                nodes[name] = subprocess.Popen(command, stdout=log, stderr=log)
        wait_until(lambda: get_status(binaries, config))
        save_profiles(config, ["outbox-0", "graph-0-0", "feature-0-0"])

        def have_replicas_caught_up() -> bool:
            status = get_status(binaries, config)
            published = int(status.get("publication", {}).get("published_generation", 0))
            durable = [int(each.get("report", {}).get("durable_generation", 0)) for each in status.get("replicas", [])]
            return published > 0 and min(durable) >= published

        wait_until(have_replicas_caught_up)
        end_time = time.time()
        for name, node in nodes.items():
            read_bytes = int(Path(f"/proc/{node.pid}/io").read_text().split()[1])
            print(f"{name}: {read_cpu_seconds(node.pid):.1f} CPU s, read {read_bytes / MIB:.0f} MiB")
        print(f"restore: replayed in {end_time - copy_time:.1f} s, {end_time - start_time:.1f} s in all")
    finally:
        for node in nodes.values():
            node.kill()
            node.wait()


if __name__ == "__main__":
    if len(sys.argv) < 3 or sys.argv[2] not in STEPS:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as temporary_directory:
        measure_repair(Path(sys.argv[1]).resolve(), sys.argv[2], Path(temporary_directory))
