# K33: about 1 in 30 `random` seeds failed on `STALENESS_EXCEEDED`

**Found by** repeated runs of the first release. The errors were true: staleness exceeded the schedule's bound of 1 s.

**Causes.**

1. After a silent failure of the sequencer's leader, the coordinator tried the members in turn. The followers refused at once, so it called the old leader again and waited 300 ms more,
   while a new one had been elected. One failover could thus use 830 ms of the bound, and any other delay the rest.
2. The schedule was wrong in one case. If a shard recovers during an overlapping failover of the coordinators, its staleness lasts until the end of that failover, and the error rightly names no shard.
3. A starved machine. With a load average of 200 to 600 on 32 CPUs, `test/faults` still fails in about half of its runs, with reads that take seconds.

**Fix.** After a failure the coordinator asks all members at once, and repeats the call to those that are not the leader. `tolerate-shards` accepts a `STALENESS_EXCEEDED` without a shard
only in a round that also has a fault of the coordinators. The bound is unchanged.

| Outbox failovers drawn for 15 s on `smoke`, data on tmpfs, beside other work | Highest staleness of each run, ms |
|---|---|
| Before | 346, 374, 396, 402, 425, 440, 443, 507, 804, 826, 829, 829 |
| After | 214, 361, 364, 388, 392, 394, 396, 397, 403, 428, 443, 457 |

**Tests.** `TestNewSequencerIsFoundDuringACallToTheSilentOne`, `TestShardOutageExcusesUnnamedStalenessOnlyBesideACoordinatorFault`.

**Cost.** While the sequencer has no leader, each coordinator calls each member up to 40 times a second.

**Not fixed, and no broken promise.** The cause of seed 9's 407 errors on `local` is unknown. With the `postgres` engine on a busy disk, applying the backlog of a failover can still exceed the bound.
In both cases a shard was behind, and the reads failed with a true error, as P4 requires. No promise bounds the time that a store takes to apply. Neither case was run again.

## The schedules under the race detector on a starved machine

Two runs of CI beside other work, at load averages of 160 to 230 on 32 CPUs, failed only in that step. No test was changed.

- `random-per-shard` got `OVERLOADED` after reads of 7 s, which was true.
- `misbehaving-clients` lost the answer to one of the 8 MiB appends that prepare its data. With the same seed on 4 CPUs beside 8 busy loops, that repeated in 6 of 6 runs.
  The first guess was K293, but three of those runs had its fix. Some runs had elections at that moment, and others none: by the code, a follower also cancels
  a forwarded call when it has not heard its leader for 300 ms. Blaming starvation alone was wrong too: see K304 and K311.
