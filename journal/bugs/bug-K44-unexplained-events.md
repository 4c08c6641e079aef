# K44: three unexplained events

**Found by** the logs of earlier audits, benchmarks and CI runs. None was reproduced, and no code changed.

| Event | Explanation |
|---|---|
| 0.3 s after a restart of all nodes, `outbox-4` asked `outbox-1` for a generation above its head | By reading: a node outside set 0 reads old cuts from the member that it guesses to be the sequencer's leader. That member can be a follower that is still replaying its log. It answers `OUTBOX_UNAVAILABLE`, the guess moves on, and the subscriber retries. Nothing is lost or wrong. |
| `address already in use` | The three causes in [fault-schedules.md](../fault-schedules.md#ports) are fixed. Every test now takes its ports from reserved blocks, from the kernel, or from below the generated range. A program that ignores the reservations can still take the port of a node that is down. |
| One stall of appends of 950 ms | Still unexplained. It occurred on a disk that another benchmark shared, and not on tmpfs. |

None of the three breaks a promise. The first is a retried refusal, and the second concerns only tests. The stalled appends were acknowledged, and no promise bounds their latency on a shared disk. It has no reproduction to test.
