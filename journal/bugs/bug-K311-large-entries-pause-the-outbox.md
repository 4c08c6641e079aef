# K311: large entries paused an outbox process under the race detector

- **Found by** CI, with [K304](bug-K304-missed-heartbeats-cancel-a-forwarded-append.md). The third failure was on a nearly quiet machine.
- **Cause.** An execution trace showed single calls on 8 MiB that could not be preempted. The garbage collector waits for such a call, and with it the heartbeats; the election timeout is 300 ms.

  | Call | Longest, with the race detector on a quiet machine |
  |---|---|
  | `s2.Encode`, for subscriptions and the archive | 199 ms |
  | The log's `ReadAt` | 164 ms |
  | The copy in `EncodeBody` | 97 ms |

- **Fix.** All three work in steps of at most 1 MiB. The compressed steps are joined into one block, so no format changes. Other calls in the trace took up to 73 ms.
- **Test.** `TestSchedules/misbehaving-clients` with `-race` fails only now and then without the fix. `TestStepsDecodeAsOneBlock` checks the format.
- **Cost.** Above 1 MiB, the compressed bytes are copied twice more, and no match spans two steps. With the other fixes from 16567d0 to cc16f0a, three alternating runs of `local` gave 360, 352 and 367 µs of CPU for each read before, and 353, 353 and 340 after.
- **That was not enough.** The next run of CI failed in the same way, and 973879a marked the failure as expected.

## The larger cause

With a log line for each late tick, every failing run had one pause of 415 to 517 ms in the leader, and an election in all its groups.
A trace of such a pause showed 486 ms in `EncodeBody` before its first step, and a worker of the garbage collector that ran for as long on the other of the process's two processors.
`slices.Grow` is `append(s, make(...)...)`, which the compiler does not optimize with the race detector: it allocates twice and copies the whole capacity in one call. For 8 MiB that took 55 ms on a free CPU, against 4 ms for `make`.

- **Fix.** `EncodeBody` uses `make`. The log's writes and the feed's copy also work in steps. The failure is no longer expected.
- **Test.** `TestEncodeBodyAllocatesTheBodyOnce` fails with `-race` without the fix. `TestRecordsLargerThanOneStepAreReplayed` checks the log.
- **Result.** The scenario's preparation alone, six alternating runs at load averages of 40 to 140 on 32 CPUs: before, 2 had such elections and 1 failed; after, none did, and the longest pause was 251 ms.
- **Cost.** One system call for each MiB of a write.
- **Not changed.** Marshalling one shard's part of a generation, and decoding an archive segment, are still single calls. `GORACE=clear_shadow_mmap_threshold=1073741824` saved a third of an allocation and copy, too little to adopt.
- **Also seen**, with the race detector and two processors: the initial load's concurrent encoders delay ticks by about 190 ms, which causes some elections. Streams repeat their appends, so nothing failed.
