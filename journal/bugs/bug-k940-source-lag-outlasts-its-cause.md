# K940: `SOURCE_LAGGING` briefly outlasted a real lag

- **Found by** the [record check](../record-check.md): 4 of 2,688 such errors of default reads, in two episodes, at a load average above 100. Later runs had it too.
- **Symptom:** a source had lagged for 2 s and 3.7 s. For up to 80 ms after its next write was acknowledged, reads of a generation with that write still failed, also those with that write's session token.
- **Cause:** a coordinator samples the head, and judged the generations between two samples, or above the last, by the earlier marker (three errors). A marker whose
  creation waited for a paused sequencer counts from the last sample before that pause (one error). A verdict is final once its generation has a successor.
- **Fix:** publication skips a generation that would count as lagging only because its marker is unknown, and goes on at the next sampled head. After an interruption, a lagging stream
  that has reported again gets the 1.5 s that a healthy one already had for a precisely dated marker. A default read fails for as long as before, but on a generation that does lag, and a session read waits for its write.
- **Bounded on purpose:** a replica whose history is full may stop between two samples until something is published, so the skip ends after 1.5 s.
- **Not chosen:** the generation of each marker in the cut. It is exact only for the last marker between two samples, and does nothing for the fourth error.
- **Tests:** `internal/coordinator/source_recovery_test.go`. The record check is unchanged.
