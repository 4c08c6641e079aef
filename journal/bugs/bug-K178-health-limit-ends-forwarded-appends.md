# K178: the limit on health calls ends forwarded appends

**Found by** an independent tester (a model): with 1,500 calls forwarded at once, hundreds ended with `OUTBOX_UNAVAILABLE`.

**Cause.** A regression of K77. An outbox node probes the leader once for each forwarded call, on one connection, and took the refusal of the 65th probe for a dead member.

**Fix.** The limit counts only calls without credentials. That also covers the probes of first-release nodes, which a change of the prober would not.

**Test.** `TestHealthCallsWithoutCredentialsAreBounded` in `internal/node`.

**Cost.** None.
