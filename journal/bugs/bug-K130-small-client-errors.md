# K130: three errors in the wrong form

- **Found by** an independent tester (a model).
- **How it showed.** `AsyncClient.close()` raised `CancelledError` in other tasks; `--json` printed plain text for an unknown command; a stalled direct stream was reset.
- **Cause.** gRPC cancelled the calls of a closed channel. Cobra parses no flag after an unknown command or flag.
- **Fix.** The rewrite of the Python transport had fixed the first. The command line now looks for `--json` itself after such an error. The third is unchanged: a status cannot reach a peer that reads nothing, and a gateway closes such a connection only above its limit on unsent results.
- **Test.** `test_asyncio_close_fails_other_tasks_without_cancelling_them`, `TestBadCommandLineNamesItsCause`. `TestStreamThatTakesNoResultGetsOverloaded` shows the third as an expected failure.
- **Cost.** None.
- **Why the third stays.** In both transports the status follows the message that is partly written, so it can arrive only if the gateway keeps that message, of up to 64 MiB, for a peer that reads nothing.
  That memory is what the other clients are waiting for. Filling the rest with padding would deliver a wrong result, and gRPC's only other way to end a stream, a reset, carries no reason.
