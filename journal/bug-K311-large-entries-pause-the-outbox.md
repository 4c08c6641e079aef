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
- **Cost.** Above 1 MiB, the compressed bytes are copied twice more, and no match spans two steps. Not measured.
- **Still open.** The next run of CI, on a quiet machine, failed in the same way, so these calls are not the whole cause. With the race detector only, that failure is now marked as expected; the schedule's later scenarios then do not run.
