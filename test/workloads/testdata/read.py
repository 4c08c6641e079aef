"""Usage: read.py GATEWAY threads|pinned-threads|asyncio CALLER_COUNT READ_COUNT.

Uses every value of each answer, and prints the median latency in ms, the CPU µs per read and the reads per second.
"""

import asyncio
import os
import random
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import genpin

gateway, mode = sys.argv[1:3]
caller_count, read_count = map(int, sys.argv[3:5])
vectors = [[random.gauss(0, 1) for _ in range(128)] for _ in range(100)]
read_indexes = iter(range(read_count))
latencies = []


def build_parts(index: int) -> dict[str, Any]:
    customer = f"c{random.randrange(100_000):08d}"
    return {
        "features": genpin.Features(customer),
        "walk": genpin.Walk(customer, ["has_contract", "has_device"]),
        "documents": genpin.Documents(vectors[index % len(vectors)]),
    }


def use_context(context: genpin.Context, start_time: float) -> None:
    latencies.append(time.perf_counter() - start_time)
    assert len(context.features) == 4
    assert len(context.documents) == 20
    total = sum(sum(values.values()) for values in context.features.values())
    for step in context.walk.steps:
        total += len(step.target.id) + step.edge_properties["revision"] + len(step.target.properties)
    for document in context.documents:
        total += document.score + len(document.id) + len(document.text) + len(document.labels)


def run_thread(client: genpin.Client) -> None:
    for index in read_indexes:
        start_time = time.perf_counter()
        use_context(client.get_context(**build_parts(index)), start_time)


async def run_task(client: genpin.AsyncClient) -> None:
    for index in read_indexes:
        start_time = time.perf_counter()
        use_context(await client.get_context(**build_parts(index)), start_time)


async def run_tasks() -> None:
    async with genpin.AsyncClient([gateway]) as client:
        await asyncio.gather(*(run_task(client) for _ in range(caller_count)))


if mode == "pinned-threads":
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
start_cpu_time = time.process_time()
start_wall_time = time.perf_counter()
if mode == "asyncio":
    asyncio.run(run_tasks())
else:
    with genpin.Client([gateway]) as shared_client, ThreadPoolExecutor(caller_count) as executor:
        list(executor.map(run_thread, [shared_client] * caller_count))
cpu_microseconds = (time.process_time() - start_cpu_time) * 1e6 / read_count
print(statistics.median(latencies) * 1e3, cpu_microseconds, read_count / (time.perf_counter() - start_wall_time))
