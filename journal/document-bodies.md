# Where a document replica keeps vectors and text

**Problem.** Re-ranking needs about 30 float32 vectors a query, and an answer needs 20 bodies. The engine returns a value only by copying
it under a lock, after several dependent cache misses. Holding vectors in both places would break the memory target.

| Option | Result |
|---|---|
| Whole value in the engine, only codes in the index | Not built: an engine read for every re-ranked row, and thousands for a query among duplicates. |
| Vector in the index, body in the engine (386a449) | Reading the bodies took 14 to 30 µs a query under load. |
| Vector and body in the index, only a slot in the engine (b41c908, the default) | The 20 bodies are prefetched together. `BenchmarkOpenLoop`, 100k × 128, one run of each side by side: 133 → 111 CPU µs a query. |

The second remains as `Options.KeepsBodiesInEngine`. Replicas on Pebble use it, so that text does not have to fit in memory. Vectors always do.
Reads and exports restore the whole value, so a checkpoint is the same under both.
