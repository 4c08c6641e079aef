# K15: a small batch, or HTTP clients that never receive, took gigabytes

**Found by** a review of the first release: nothing bounded executing large reads or unsent responses.

**Cause.** Limits counted reads, not bytes, and HTTP had no write timeout.

**Fix.** Large reads run few at a time, unsent results have limits for each connection and for the gateway, and an HTTP client has 10 s for each part of its response. See client-isolation.md.

**Test.** `TestClientsThatTakeNoResponseLoseIt`, `TestConnectionsThatTakeNoResultAreClosedAboveTheGatewayLimit`, `TestLargeReadMovesToItsOwnLoop`.

After 30 stalled clients had been disconnected, the gateway's resident memory was still 630 to 700 MiB two minutes later. It was not examined how much of that is garbage.
