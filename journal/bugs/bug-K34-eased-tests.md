# K34: the fault tests had been eased

**Found by** a review of the history: six changes made a failing test pass without changing the system.

| Easing | Now |
|---|---|
| A read timeout of one minute in every fault test | The profile's 5 s. This showed K203, whose timeouts in `overload`'s last scenario are an expected failure |
| A lighter load below 10 CPUs (5ced596) | The whole `smoke` load on every machine. The package takes 8 minutes on 2 cores |
| No race detector on the schedules (75b3f49) | A step of its own in `.ci/run`. It has the lighter load, and ten times the timeout and the staleness bound. With 5 s on 4 cores, three CPU-bound cases timed out (`overload`, `misbehaving-clients`, `large-texts`); on 8 cores the schedules passed. No race was reported |
| The pacing test's timeout (4bc24aa) | The call whose delay it checks has the timeout again. Only the two large chunks of its setup have none |
| No disk scenarios on the `postgres` engine (2e77c3d) | `copy-disk`, `restore-disk` and `erase-disk` include a replica's schemas: `TestPostgresReplicasRecoverFromOldAndEmptySchemas`, and the `random` schedule. Scenarios that damage single files still leave such replicas out, because they have none |
| Fewer clusters at once (fa38d58) | Kept. It changes no test's load, limit or timing, but gives each package about six cores. Without it the CPU that a cluster gets depends on which packages happen to run beside it, and a gateway without CPU is right to refuse reads |

`overload` now runs alone. It raises its load until the machine is saturated, and at a load average above 100 a read of the `misbehaving-clients` cluster beside it used up its 5 s.

**Cost.** CI takes several minutes longer.
