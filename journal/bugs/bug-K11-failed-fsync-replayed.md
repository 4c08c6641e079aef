# K11: cached pages are replayed after a failed fsync

Found in an earlier review. A restarted member acknowledged records that were only in the page cache, because Linux marks pages clean after a failed writeback.
The log now copies an unproven last segment before it replays it; [failed-fsync.md](../failed-fsync.md) has the options and the cost. See `TestRecordsReplayedAfterFailedSyncAreDurable`.
