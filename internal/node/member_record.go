package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// recordCheckInterval separates the checks of the recorded views, which restore them in a location that was marked anew.
	recordCheckInterval = 30 * time.Second
	recordRetryInterval = time.Second
	// quickRecordAttemptCount attempts follow each other at once, because a new cluster writes its marker meanwhile.
	quickRecordAttemptCount = 5
	recordTimeout           = 10 * time.Second
)

// ViewRecord is the copy of the views that outlasts the nodes' disks. backup.ViewRecord implements it.
type ViewRecord interface {
	// ReadViews returns the views by their index in membership.Cluster.ListViews.
	// awaitsRestore is set if a restore prepares the cluster, which has never run.
	ReadViews(context.Context) (_ map[int]membership.View, awaitsRestore bool, _ error)
	WriteViews(_ context.Context, historyID uint64, _ membership.Cluster) error
}

// errOtherFounders reports a cluster file that lists the successors of a group's members.
var errOtherFounders = errors.New("the cluster file has other members than the cluster")

// MergeRecordedViews adopts the committed views that outbox set 0 has recorded in the backup location.
func (n *Node) MergeRecordedViews(ctx context.Context) error {
	_, _, err := n.readRecordedViews(ctx)
	return err
}

func (n *Node) readRecordedViews(ctx context.Context) (_ map[int]membership.View, awaitsRestore bool, _ error) {
	if n.viewRecord == nil {
		return nil, false, nil
	}
	views, awaitsRestore, err := n.viewRecord.ReadViews(ctx)
	for index, view := range views {
		n.mergeView(index, view)
	}
	return views, awaitsRestore, err
}

// confirmByRecord returns nil if the record confirms this node's views.
func (n *Node) confirmByRecord(ctx context.Context) error {
	recorded, awaitsRestore, err := n.readRecordedViews(ctx)
	if err != nil {
		return err
	}
	if _, exists := recorded[n.getViewIndex()]; !exists && !awaitsRestore {
		return errors.New("backup_url has no view of this group")
	}
	for index, view := range n.GetMembers().ListViews() {
		if other, exists := recorded[index]; exists && view.IsInitial() && !slices.Equal(view.ListFounders(), other.ListFounders()) {
			return fmt.Errorf("%w: %q, but backup_url has %q", errOtherFounders, view.ListNames(), other.ListNames())
		}
	}
	return nil
}

// recordViews keeps the views in the backup location, until ctx ends.
func (n *Node) recordViews(ctx context.Context) {
	for failureCount := 0; ctx.Err() == nil; {
		members, changed := n.WatchMembers()
		interval := confirmationInterval
		if historyID := cmp.Or(members.GetHistoryID(), n.observedHistoryID.Load()); historyID != 0 {
			err := n.writeRecordedViews(ctx, historyID, members)
			if failureCount++; err == nil {
				failureCount, interval = 0, recordCheckInterval
			}
			if failureCount >= quickRecordAttemptCount {
				interval = recordRetryInterval
			}
			if failureCount == quickRecordAttemptCount {
				n.Logger.Warn("cannot record the members in backup_url; retrying", "error", err)
			}
		}
		waitContext, cancel := context.WithTimeout(ctx, interval)
		_ = wait.Receive(waitContext, changed)
		cancel()
	}
}

// writeRecordedViews also checks whether a location that refuses the views has those of another history.
func (n *Node) writeRecordedViews(ctx context.Context, historyID uint64, members membership.Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	err := n.viewRecord.WriteViews(ctx, historyID, members)
	if err != nil && members.GetHistoryID() == 0 {
		recorded, _, _ := n.viewRecord.ReadViews(ctx) // The caller repeats the call.
		n.supersedeHistory(recorded[n.getViewIndex()], "backup_url")
	}
	return err
}
