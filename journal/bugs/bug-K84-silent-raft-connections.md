# K84: silent Raft connections left a group without a leader

- **Found by** an independent tester (a model).
- **Symptom:** behind TCP proxies that kept acknowledging data but forwarded none, no Raft link reconnected and no leader was elected until a restart.
- **Cause:** a link only sent. It was replaced only after a failed write, and `TCP_USER_TIMEOUT` does not fire while something acknowledges.
- **Fix:** the option `direct.Keepalive`. The client sends a keepalive frame every 500 ms; the server sends one after every interval in which any byte
  arrived. Either end closes after 8 intervals without a byte. Bytes count, not messages, so a slow message is not cut. Intervals count, not time, so a paused
  process does not blame its peer. Elections do not use this timer. The late end of a replaced stream no longer starts an early campaign.
- **Also found:** a proxy that closes during the handshake made the link fall back to HTTP/2, where recovery took 15 s instead of 4. A keepalive call now retries.
- **Slow links:** a 24 MB entry on 4 MB/s links was not cut by this timer, but still never committed: the heartbeats waited behind it in socket buffers, and the
  followers elected another leader. A leader now repeats a heartbeat on a second connection once two are unanswered. The entry then commits in 7 s without an election.
  Counting fragments as heartbeats was rejected, because one group's traffic would hide the failure of another group's leader.
- **Tests:** `TestLargeEntryCrossesSlowRaftConnections`, `TestSilentRaftConnectionsAreReplaced`, `TestKeepaliveEndsSilentStreamAtBothEnds`, `TestKeepaliveKeepsIdleAndSlowStreams`.
- **Cost:** a second connection to each peer, and two 5-byte frames per second and direction on each. Links to a member of the first release have no keepalive.
