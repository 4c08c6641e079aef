# K359: hedges start the Go client's throttle

- **Found by** an independent tester (a model).
- **How it showed.** Beside another client's burst, 5 to 15 small reads with a timeout of 5 s failed with `OVERLOADED` without being sent, in 3 of 7 runs. Gateways had failed at most 0.4% of that client's reads.
- **Cause.** One refusal started the throttle if the retry budget was empty, and the hedges of late reads spend that budget too.
- **Fix** (`readRouter.refusalTokens`). The throttle also needs a second balance to be empty, which answers earn at 5% and only refusals spend. It starts at 10 and holds at most 50. The tester's script then passed 6 of 6 runs.
  Python has no throttle. In both clients hedges and retries still share one budget, so a read that a gateway has refused is not retried while that is empty.
- **Tests.** `TestHedgesDoNotStartTheThrottle`. `TestThrottleStartsSoonAfterALongPeriodWithoutRefusals` checks the cap.
- **Cost.** At the onset of a real overload, a client gets up to 50 more refusals from gateways before it throttles, and a new client about 10. The budget for hedges and retries is unchanged.
