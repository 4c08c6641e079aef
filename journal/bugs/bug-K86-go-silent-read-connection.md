# K86: Go reads stayed on a silent connection, and a probe delayed their timeout

- **Found by** an independent tester (a model).
- **How it showed.** Reads failed although a new connection would have worked.
- **Cause.** The probe used another connection, and ran in the loop that expired reads.
- **Fix.** Already fixed by the read router, which pings on the stream itself and has one timer; see `client-hedging.md`.
- **Test.** `client/silence_test.go` and the simulations in `client/read_router_test.go`.
- **Cost.** None.
