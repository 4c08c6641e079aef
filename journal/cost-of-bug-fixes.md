# What the bug fixes cost on the main read

`genpin-bench run --profile local --set customer_count=200000 --set document_count=50000 --warm-up 5s --duration 20s --seed 7`, on a 32-core AMD EPYC virtual machine.
8aafbad and 5ed6c54 ran alternately, at 30,000 reads/s and 50,000 events/s. No run had an error or a violation. Read latency was not kept.

| Pair | Commit | CPU per read, µs | Visibility p50; p99, ms | Steal, cores |
|---|---|---|---|---|
| 1 | 8aafbad | 311 | 19; 31 | 0.0 |
| 1 | 5ed6c54 | 324 | 20; 34 | 0.0 |
| 2 | 8aafbad | 317 | 20; 46 | 0.3 |
| 2 | 5ed6c54 | 334 | 33; 73 | 8.8 |
| 3 | 8aafbad | 325 | 31; 77 | 7.9 |
| 3 | 5ed6c54 | 328 | 35; 93 | 9.4 |

Only the first pair had a quiet host. It shows about 4% more CPU per read. The cost was not separated by fix.

The same command with 576a31b, which has the fixes up to K214, on a quiet host (steal at most 0.09 cores). No run had an error or a violation.

| Pair | Commit | CPU per read, µs | Read p50; p99, ms | Visibility p50; p99, ms |
|---|---|---|---|---|
| 1 | 8aafbad | 355 | 2.1; 9.5 | 21; 44 |
| 1 | 576a31b | 347 | 2.0; 5.8 | 21; 35 |
| 2 | 8aafbad | 337 | 2.0; 5.9 | 20; 31 |
| 2 | 576a31b | 345 | 2.0; 6.2 | 21; 35 |
| 3 | 8aafbad | 329 | 1.9; 5.5 | 20; 30 |
| 3 | 576a31b | 342 | 2.0; 5.7 | 21; 37 |

The median CPU per read is 2% higher, which is inside the range of 8aafbad. The median p99 of visibility is 5 ms higher. The throughput of wide walks, which K112's quota limits, was not measured.

The same command for the fixes from K215 to K254, on a quiet host. No run had an error or a violation, and the two commits' ranges overlap in every column.

| Pair | Commit | CPU per read, µs | Read p50; p99, ms | Visibility p50; p99, ms |
|---|---|---|---|---|
| 1 | 8c12312 | 337 | 1.9; 5.7 | 21; 36 |
| 1 | 19abbdf | 336 | 1.9; 5.8 | 21; 36 |
| 2 | 8c12312 | 333 | 1.9; 5.5 | 21; 35 |
| 2 | 19abbdf | 326 | 1.9; 5.6 | 21; 37 |
| 3 | 8c12312 | 321 | 1.8; 5.2 | 20; 34 |
| 3 | 19abbdf | 327 | 1.9; 5.3 | 20; 34 |

With the same method, the fixes from `8ac51cb` to `16567d0` (K258 to K294) cost the main read nothing that three runs show:

| Commit | CPU per read, µs | Read p99, ms | Visibility p99, ms |
|---|---|---|---|
| `8ac51cb` | 331, 318, 330 | 7.7, 5.6, 5.5 | 40, 33, 33 |
| `16567d0` | 323, 324, 332 | 5.5, 5.4, 5.6 | 36, 35, 36 |

The fixes from `973879a` to `b11f834`, which include the terms in reads and lease tokens (K292), with the same method. Steal was at most 0.8 cores, and no run had an error or a violation. The ranges overlap in every column.

| Commit | CPU per read, µs | Read p99, ms | Visibility p99, ms |
|---|---|---|---|
| `973879a` | 354, 370, 383 | 9.0, 7.0, 7.2 | 38, 39, 40 |
| `b11f834` | 351, 390, 383 | 6.8, 9.0, 6.8 | 35, 41, 37 |

The same up to `2e3eaa7`, which adds the terms of packed rows and the gateway's rules for its caches (K350 to K366), and the disk check of each commit (K341):

| Commit | CPU per read, µs | Read p99, ms | Visibility p99, ms |
|---|---|---|---|
| `973879a` | 351, 341, 355 | 8.3, 6.3, 6.3 | 39, 37, 35 |
| `2e3eaa7` | 329, 333, 369 | 5.5, 5.7, 6.1 | 36, 36, 36 |

The fixes from `96146e8` to `b0afd05` (K353 to K435), with the same method. CPU is that of the whole run, generator and load included. Its ranges overlap. The p99 was higher in each pair, by 1.0 to 2.6 ms, which three runs cannot separate from noise.

| Commit | CPU, s | Read p99, ms |
|---|---|---|
| `96146e8` | 446, 507, 497 | 9.1, 11.8, 11.5 |
| `b0afd05` | 483, 507, 485 | 11.6, 12.8, 13.7 |

The same up to `ec0eba9`, which adds the byte limit for selected groups (K451). The host was busy, and the p99 follows the time for which the virtual CPUs waited. No run had an error or a violation.

| Commit | CPU per read, µs | Read p99, ms | Wait of the virtual CPUs, s |
|---|---|---|---|
| `96146e8` | 345, 342, 357, 351 | 24.3, 18.9, 7.4, 10.4 | 175, 230, 27, 90 |
| `ec0eba9` | 332, 347, 355, 356 | 85.0, 14.7, 8.4, 9.1 | 312, 175, 53, 46 |

## Epochs, source lag and the query features, against `1f8b8a7`

`genpin-bench run --profile local --duration 20s`, alternating, on a 32-core AMD EPYC machine that ran nothing else. No run had an error or a violation.
Runs with 0.2 cores of steal or more are marked †.

| Commit | CPU µs a read | Read p99, ms | Visibility p50, ms | Visibility p99, ms |
|---|---|---|---|---|
| `1f8b8a7` | 385†, 352, 368 | 10.2†, 5.6, 6.5 | 22†, 21, 28 | 39†, 34, 631 |
| `fd592b5` | 363, 365, 376 | 5.8, 6.0, 5.9 | 23, 25, 24 | 39, 84, 40 |
| `1f8b8a7` | 378†, 377†, 383 | 9.6†, 6.8†, 6.7 | 22†, 23†, 25 | 39†, 37†, 83 |
| `cd44eb6` | 371, 393†, 386 | 7.4, 8.1†, 6.6 | 24, 27†, 27 | 41, 45†, 598 |

The cost of a read is within the runs' spread. The median visibility is about 2 ms later, which fits the sequencer's record of each publication.
The pauses of publication of about 0.6 s occur in both releases, and were not examined.

## The fixes after `d64f3d93`

`genpin-bench run --profile local --details --seed N`, with seeds 1 to 3, alternating on 32 virtual CPUs of a Zen 3. Each series had its own machine, and each commit its own generator. No run had an error or a violation, and all were valid.

| Series | Commit | CPU µs a read | Read p50, ms | Read p99, ms | Visibility p50, ms | Visibility p99, ms | Steal, cores |
|--:|---|---|---|---|---|---|---|
| 1 | `d64f3d93` | 314, 337, 304 | 2.4, 2.3, 5.2 | 20, 42, 28 | 23, 26, 33 | 49, 152, 71 | 0.5, 1.9, 6.5 |
| | `b1b151b0` | 305, 319, 313 | 2.0, 3.0, 4.7 | 5.8, 19, 14 | 22, 32, 31 | 33, 92, 52 | 0.0, 3.3, 4.7 |
| | `1c5c4a87`, between those | 314, 337, 306 | 2.0, 1.8, 2.0 | 5.4, 5.5, 6.1 | 22, 22, 26 | 37, 34, 128 | 0.0, 0.2, 0.0 |
| 2 | `d64f3d93` | 324, 322, 300 | 1.8, 1.9, 1.8 | 5.4, 7.0, 4.9 | 22, 22, 22 | 33, 33, 33 | 0.0, 0.0, 0.0 |
| | `9ec922f4` | **397, 385, 335** | 2.0, 1.7, 3.1 | 6.0, 5.1, 9.7 | 25, 24, 27 | 51, 36, 47 | 0.7, 0.0, 2.1 |

The first series shows no cost, and its latency follows the steal. **The second shows 12 to 22% more CPU for a read,** and a median visibility that is 2 to 5 ms later. The first two pairs have more CPU in every role.

A third series looked for a cause between those two commits, with `--set customer_count=200000 --warm-up 6s --duration 10s`. Steal was at most 0.02 cores, and no run had an error or a violation.

| Commit | CPU µs a read | Read p50, ms | Read p99, ms | Visibility p99, ms |
|---|---|---|---|---|
| `d64f3d93` | 315, 315, 286 | 1.8, 1.7, 1.7 | 9.3, 4.8, 4.8 | 37, 31, 31 |
| `9ec922f4` | 329, 300, 287 | 1.7, 1.8, 1.7 | 4.5, 5.1, 4.7 | 32, 31, 31 |
| `b1b151b0` | 329, 311, 307 | 1.6, 1.8, 1.8 | 4.7, 4.8, 4.8 | 32, 31, 31 |

It shows no difference. The second series probably met busier neighbours on its host, since every role rose together. That is not proven: it was not repeated with 4 million customers.
