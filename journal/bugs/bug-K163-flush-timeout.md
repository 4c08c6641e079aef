# K163: a timeout of `Flush` did not say that the outcome is unknown

- **Found by** an independent tester (a model).
- **How it showed.** The documented staging example returned a bare context error, and the transaction was then saved.
- **Cause.** `Flush` returned the error of its wait unwrapped.
- **Fix.** It wraps `ErrOutcomeUnknown`.
- **Test.** `TestFlushThatEndsEarlyHasAnUnknownOutcome`.
- **Cost.** The context's error is found with `errors.Is`, no longer with `==`.
