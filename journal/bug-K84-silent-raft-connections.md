# K84: silent Raft connections left a group without a leader

- **Found by** an independent tester (a model).
- **Symptom:** behind TCP proxies that kept acknowledging data but forwarded none, no Raft link reconnected and no leader was elected until a restart.
- **Cause:** a link only sent. It was replaced only after a failed write, and `TCP_USER_TIMEOUT` does not fire while something acknowledges.
- **Fix:** the option `direct.Keepalive`. The client sends a keepalive frame every 500 ms; the server sends one after every interval in which any byte
  arrived. Either end closes after 8 intervals without a byte. Bytes count, not messages, so a slow message is not cut. Intervals count, not time, so a paused
  process does not blame its peer. Elections do not use this timer. The late end of a replaced stream no longer starts an early campaign.
- **Also found:** a proxy that closes during the handshake made the link fall back to HTTP/2, where recovery took 15 s instead of 4. A keepalive call now retries.
- **Tests:** `TestSilentRaftConnectionsAreReplaced`, `TestKeepaliveEndsSilentStreamAtBothEnds`, `TestKeepaliveKeepsIdleAndSlowStreams`.
- **Cost:** two 5-byte frames per second and direction on each link. Links to a member of the first release have no keepalive.
