# K1930: a closed relay ended the wait for a gateway

**Found by** a tester (a model), in the fix of [K1395](bug-k1395-gateway-cut-from-the-leader.md). No release had it.

**How it showed.** The link between a gateway and the coordinator leader became slow, 0.9 s each way. The gateway opened a relay, and closed it at the first slow answer. `OpenStream(follows_source)` then returned, and for 1.5 s that gateway answered `max_staleness` reads without the source.

**Cause.** The leader took a `confirmed_id` above a call's own latest request as proof of an answer with the source. With a relay, a loop has two calls. The slow call's requests named confirmations that had come through the relay before the declaration.

**Fix.** The bound is the highest id that the leader has received on any call of that gateway's process, including ended calls. Ids begin again at a restart, so a request names its process in `incarnation`, a random number other than 0. It was the start time at first, which the guard against wall clocks refused. Two processes with one value would only make a declaration wait longer.

| Option | Verdict |
|---|---|
| Each call names only its own confirmations | An answer without the source may still be in transit on the other call, with a higher id, and replace the newer one |
| The highest id by gateway name | After each restart of a gateway, a declaration would wait for its whole grant |
| Treat a gateway with a relay as silent | The same wait for as long as the cut lasts |

**Cost.** 10 bytes in each request, which was not timed. A coordinator keeps one counter for each start of a gateway, until its own restart.

**Tests.** `TestDeclarationWaitsForAGatewayWhoseRelayHasEnded` and `TestAnnouncementWaitsForAnIDAboveThoseOfAnEndedCall`.
