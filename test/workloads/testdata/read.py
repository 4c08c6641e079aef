"""Send READ_COUNT reads to GATEWAY in turn. Print the median latency in ms and the CPU µs per read."""

import random
import statistics
import sys
import time

import genpin

gateway, read_count = sys.argv[1], int(sys.argv[2])
vectors = [[random.gauss(0, 1) for _ in range(128)] for _ in range(100)]
latencies = []
with genpin.Client([gateway]) as client:
    start_cpu_time = time.process_time()
    for index in range(read_count):
        customer = f"c{random.randrange(100_000):08d}"
        start_time = time.perf_counter()
        context = client.get_context(
            features=genpin.Features(customer),
            walk=genpin.Walk(customer, ["has_contract", "has_device"]),
            documents=genpin.Documents(vectors[index % len(vectors)]),
        )
        latencies.append(time.perf_counter() - start_time)
        assert len(context.features) == 4
        assert len(context.documents) == 20
    print(statistics.median(latencies) * 1e3, (time.process_time() - start_cpu_time) * 1e6 / read_count)
