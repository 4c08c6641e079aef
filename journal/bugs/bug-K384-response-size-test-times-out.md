# K384: `TestResponseSizeIsBounded` timed out under the race detector

- **Found by** developers (models), at load averages of 100 to 150 on 32 CPUs.
- **How it showed.** The read got `DEADLINE_EXCEEDED`. That repeated on 2 CPUs beside 4 busy loops at a lower priority, where the process got 2.4 s of CPU in 58 s.
- **Cause.** Its request encodes 64 MiB twice, and had the 40 s of every small test read. A profile has no wait: 71% of the samples are in the race detector, and most others copy the growing response.
- **Not fixed.** Without its deadline, the request passed in 59 s under that load. An independent tester (a model) found that less strict, so the 40 s are back. The test needs about a twentieth of a core with the race detector.
- **Rejected.** Doubling the response's buffer saved only a fifth of the CPU time, and would change the read path.
- **Cost.** None.
