# K940: `SOURCE_LAGGING` briefly outlasts a real lag (open)

- **Found by** the [record check](../record-check.md): 4 of 2,688 such errors of default reads, in two episodes, at a load average above 100. Later runs had it too.
- **Symptom:** a source had lagged for 2 s and 3.7 s. For up to 80 ms after its next write was acknowledged, reads of a generation with that write still failed.
- **Cause:** a coordinator samples the head, and `advanceHead` judges the generations between two samples by the earlier marker (three errors). A marker whose
  creation waited for a paused sequencer counts from the last sample before that pause (one error). That code has not changed since `9ba0ad0`.
- **Why it is open:** the bound errs on the safe side, and no answer is wrong. Not publishing those generations would leave the reads on the lagging one, where they fail too.
  A fix needs the generation of each marker in the cut. The check is unchanged, so it can report this again.
