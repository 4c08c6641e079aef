# K1368: a pause suspended the measurement of the recall

**Found** by a tester (a model) on real processes.

**How it shows.** A replica was paused for 8 s during a calibration. The next one was due after 160 s for every four processors, and a new filter stayed at a recall of 0.45.

**Cause.** The rest after a calibration or training was 20 times its elapsed time, which includes the faults of every host, and had no bound.

**Fix.** The rest follows the least of the last three elapsed times, and is at most 5 minutes. The controller's own CPU time would not do: the searches run on other hosts, and its process also serves reads.

**Cost.** The first two steps after a start have only the minimal rest. A step of over 15 s can take more than a twentieth of the time.

**Test.** `TestPausesDoNotSuspendTheMeasurement`.
