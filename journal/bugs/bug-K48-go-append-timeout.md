# K48: `Producer.Append` dropped a transaction that it promised to keep

- **Found by** an independent tester (a model).
- **How it showed.** Beside a `Flush` or a full window, a timeout dropped the transaction with the error of one that stays queued.
- **Cause.** `Append` waited for the window with its context, and `Flush` held the whole window.
- **Fix.** `Flush` waits for a submission number and blocks nobody. `Append` queues at once up to 256 MiB; above that a timeout is a distinct `OVERLOADED` refusal. The timeout of a queued transaction wraps `ErrOutcomeUnknown`.
- **Test.** `TestProducerReportsTheTrueOutcome` in `test/streams`, case `timeouts`.
- **Cost.** A producer whose appends time out can hold 256 MiB instead of 16. Context errors and `ErrClosed` need `errors.Is`.
