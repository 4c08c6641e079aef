package node

import (
	"context"
	"time"

	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// recordCheckInterval separates the checks of the recorded views, which restore them in a location that was marked anew.
	recordCheckInterval = 30 * time.Second
	recordRetryInterval = time.Second
	recordTimeout       = 10 * time.Second
)

// ViewRecord is the copy of the committed views that outlasts the nodes' disks. backup.ViewRecord implements it.
type ViewRecord interface {
	// ReadViews returns the views by their index in membership.Cluster.ListViews, and whether the cluster has a marker.
	ReadViews(context.Context) (_ map[int]membership.View, isMarked bool, _ error)
	WriteViews(context.Context, membership.Cluster) error
}

// MergeRecordedViews adopts the views that outbox set 0 has recorded in the backup location. isMarked is false if that has no
// history of the cluster.
func (n *Node) MergeRecordedViews(ctx context.Context) (isMarked bool, _ error) {
	if n.viewRecord == nil {
		return false, nil
	}
	views, isMarked, err := n.viewRecord.ReadViews(ctx)
	for index, view := range views {
		n.mergeView(index, view)
	}
	return isMarked, err
}

// recordViews keeps the committed views in the backup location, until ctx ends.
func (n *Node) recordViews(ctx context.Context) {
	for hasFailed := false; ctx.Err() == nil; {
		members, changed := n.WatchMembers()
		interval := recordCheckInterval
		err := n.writeViews(ctx, members)
		if err != nil {
			interval = recordRetryInterval
			if !hasFailed && ctx.Err() == nil {
				n.Logger.Warn("cannot record the members in backup_url; retrying", "error", err)
			}
		}
		hasFailed = err != nil
		waitContext, cancel := context.WithTimeout(ctx, interval)
		_ = wait.Receive(waitContext, changed)
		cancel()
	}
}

func (n *Node) writeViews(ctx context.Context, members membership.Cluster) error {
	if members.GetHistoryID() == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	return n.viewRecord.WriteViews(ctx, members)
}
