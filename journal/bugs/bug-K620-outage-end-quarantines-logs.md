# K620: the end of a disk outage could cost every member its log

- **Found by** one failure of `TestOutageOfAllDisksCostsNoLog` on a busy machine. It did not recur in 27 further runs.
- **Symptom:** all three members set their logs aside as corrupt, and the group waited for an operator.
- **Cause:** after three failed reads, one successful write told a bad sector from an outage of the disk. An outage that ended between the
  last read and that write passed for a bad sector, and members that share storage retry in step.
- **Fix:** a failed read counts only if the write after it succeeds, and a failed write resets the count.
- **Test:** `TestOutageThatEndsRightAfterAFailedReadCostsNoLog` ends the outage at exactly that point.
