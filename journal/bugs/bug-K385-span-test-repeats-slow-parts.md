# K385: `TestSpanWaitsForTheCoordinatorsAndSurvivesPowerLoss` used up its 40 s under the race detector

- **Found by** CI, at a load average of 215 on 32 CPUs.
- **How it showed.** On 2 CPUs beside 4 busy loops at a lower priority, its first 6 parts were not staged in 40 s, with no election meanwhile.
- **Cause.** There were two.
  - Each case takes 14 to 17 s of CPU, so 40 s sufficed only with over a third of a core. 73% of the samples are in the race detector. A case allocates 1.1 GiB for its 12 MiB, of which the in-memory disks take a quarter.
    It cannot be much smaller, because it needs a span of more than two cuts of 4 MiB.
  - The fixture abandoned each attempt after 2 s, and sent the part again. A part that was merely slow thus competed with its own copies.
- **Fix, in part.** `stageParts` repeats a part only after an error. The data, the faults and the assertions are unchanged.
- **Undone.** With a limit of 240 s, the case of one set passed in 119 s under that load. An independent tester (a model) found that this could hide a slow recovery, so the 40 s are back, and the test still needs a third of a core with the race detector.
- **Limit.** With about an eighth of a core, the six nodes of two sets did not all become healthy at their start, before and after the change.
- **Cost.** None.
