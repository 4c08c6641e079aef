# K43: an outbox node or coordinator exited on any failed write

- **Found by** an earlier review.
- **Symptom:** a full or failing disk ended the process, so recovery depended on a process manager.
- **Cause:** `Host.Run` returned every storage error.
- **Fix:** after `ENOSPC`, `EDQUOT`, `EIO` or `EROFS`, the group opens its log again every second and recovers as after a start, which trusts neither the page cache nor
  its own disk. Meanwhile the status names the error and the host's other groups hand over. Other errors, such as missing permissions, still end the process.
- **Tests:** `TestMembersOutlastFailedWrites`, `TestFullDiskAtAnyOperationLosesNoSyncedRecord`. The action `fill-disk` of the fault schedules no longer permits an exit.
- **Not done:** the systemd unit has still not been started under a running systemd.
