# K10: a cluster without its data directories answers as empty

Found in an earlier review. With every data directory gone and the backups intact, the sequencer began a new history, because it never looked at the backup location.
It now refuses to; [lost-cluster.md](../lost-cluster.md) has the options and the cost. The tests are in `internal/outbox/history_guard_test.go`.
