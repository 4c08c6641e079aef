# K1890: a cluster's first searches stall at the peak

**Open.** No answer is wrong.

- **Found** by a developer (a model), in benchmark runs with a million real embeddings.
- **How it shows.** A new cluster gets 30,000 reads/s at once. For 7 to 12 s, the worst second's p99 is 18 ms to 1.3 s on a quiet 32-core machine. If the machine's host withholds a core or more, reads can be refused.
- **Cause.** Until a sample of the searches has been calibrated, they run at cautious efforts, which cost up to twice the CPU.
- **Tried.** An earlier calibration on more processors gained nothing in three alternating runs, and was not kept. See [calibration beside reads](../calibration-beside-reads.md).
- **Test.** None in the repository: the verdict depends on speed, and needs 32 cores and the vector set. That entry has the command. Raising the load gradually should avoid it, which was not measured.
