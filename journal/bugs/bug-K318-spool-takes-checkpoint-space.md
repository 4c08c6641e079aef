# K318: spool files take the space of the checkpoints, and the disk stays full

- **Found by** reproducing a lead on real processes, with `ListItems` clients that receive 60 kB/s.
- **How it showed.** A host of one shard with 80 MiB of data got 1 MB/s of overwrites. Two spool files filled a disk of 268 MiB, and one a disk of 220 MiB. Both are below the documented size for that many transfers.
  After its transfer had ended, the second disk filled again and stayed full, because no checkpoint fitted beside the log.
- **Cause.** A spool file left only a quarter of its size free. The log cannot be truncated without checkpoints, so it took the rest.
- **Fix.** Spooling also leaves the space of a round of checkpoints (`Backend.RequestSpace`), and starts a round if that frees what it lacks. Disks of the documented size spooled one and two transfers without a failed read.
- **Test.** `TestSpoolingLeavesTheSpaceOfCheckpoints` in `internal/store/shard`, and `TestRequestForSpaceStartsARoundThatFreesIt` in `internal/store/local`.
- **Cost.** Below the documented size, fewer snapshots are spooled. A slow backup then fails, and a slow transfer pauses its source until it ends (K295).
  On the disk of 220 MiB, with a budget of 20 MB, publication stopped after about 25 s instead of 75 s, but recovered by itself.
