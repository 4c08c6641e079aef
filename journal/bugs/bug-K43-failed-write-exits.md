# K43: an outbox node or coordinator exited on any failed write

- **Found by** an earlier review.
- **Symptom:** a full or failing disk ended the process, so recovery depended on a process manager.
- **Cause:** `Host.Run` returned every storage error.
- **Fix:** after `ENOSPC`, `EDQUOT`, `EIO` or `EROFS`, the group opens its log again every second and recovers as after a start, which trusts neither the page cache nor
  its own disk. Meanwhile the status names the error and the host's other groups hand over. Other errors, such as missing permissions, still end the process.
- **Tests:** `TestMembersOutlastFailedWrites`, `TestFullDiskAtAnyOperationLosesNoSyncedRecord`. The action `fill-disk` of the fault schedules no longer permits an exit.
- **The unit, checked by hand:** six instances of the four roles pass `systemd-analyze verify` (252). Their `ExecStart` lines ran with TLS as the user `genpin`, with no environment,
  capabilities or new privileges, umask 0077, and a root file system that was read-only except for `/var/lib/genpin`. The cluster took an append before and after a restart, opened only
  the three permitted address families, and every node exited with 0 on `SIGTERM`.
- **Not done:** the unit has not been started under a running systemd, so `Restart`, `StateDirectory`, `EnvironmentFile` and systemd's own sandbox are untested.
