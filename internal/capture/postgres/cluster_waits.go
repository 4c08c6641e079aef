package postgres

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/capture"
)

// A copy holds a snapshot and locks while its rows flow to the cluster, so it cannot avoid short waits for that. Every
// other call to the cluster comes before it takes them or after it has released them.

// blockingWaitTimeout bounds a wait for the cluster while another session of the source waits for the copy.
const blockingWaitTimeout = time.Second

// clusterWait measures how long a copy has been waiting for the cluster.
type clusterWait struct {
	// startTime is nil between waits.
	startTime atomic.Pointer[time.Time]
}

// measureCall runs call, which may wait for the cluster. Calls must not overlap.
func (w *clusterWait) measureCall(call func() error) error {
	startTime := time.Now()
	w.startTime.Store(&startTime)
	defer w.startTime.Store(nil)
	return call()
}

// checkClusterWait fails if the copy must release its snapshot and locks: as soon as they delay another session, and
// otherwise after timeout, because the snapshot also holds back VACUUM.
func (m *lockMonitor) checkClusterWait(ctx context.Context, timeout time.Duration) error {
	startTime := m.clusterWait.startTime.Load()
	if startTime == nil || time.Since(*startTime) < blockingWaitTimeout {
		return nil
	}
	if time.Since(*startTime) >= timeout {
		return fmt.Errorf("%w: the copy has released its snapshot, because the cluster has taken nothing for %s",
			capture.ErrTransient, timeout)
	}
	var isBlocking bool
	const query = "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND pg_blocking_pids(pid) && $1::int[])"
	err := m.source.connection.QueryRow(ctx, query, m.listProcessIDs()).Scan(&isBlocking)
	if isBlocking {
		return fmt.Errorf("%w: the copy has released its locks, because it waits for the cluster and another "+
			"session needs them", capture.ErrTransient)
	}
	return err
}
