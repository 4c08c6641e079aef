package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// firstViewsTimeout delays the start of a node that reaches no witness.
	firstViewsTimeout = 500 * time.Millisecond
	// confirmationInterval separates the calls to a witness.
	confirmationInterval = 50 * time.Millisecond
)

// AreViewsConfirmed reports whether this node has learned the views from outside its group since its start.
//
// Its disk and its cluster file may be from before the group grew, and so may those of every peer that they name. Such
// a minority cannot tell itself from the group, so it must not begin a cold start by its own views. It confirms them by
// the record in the backup location, or by a node of another group (askWitnesses).
func (n *Node) AreViewsConfirmed() bool { return !n.areViewsUnconfirmed.Load() }

func (n *Node) isInOutboxSetZero() bool { return n.Spec.Role == cluster.RoleOutbox && n.Spec.Set == 0 }

// fetchFirstViews lets a node open its logs with the right founders if its cluster file was edited after a change.
func (n *Node) fetchFirstViews(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, firstViewsTimeout)
	defer cancel()
	n.areViewsUnconfirmed.Store(!n.askWitnesses(ctx) || n.isInOutboxSetZero())
}

// confirmViews returns once AreViewsConfirmed holds, or ctx has ended.
func (n *Node) confirmViews(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	repeatUntilConfirmed := func(interval time.Duration, attempt func(context.Context) bool) {
		for ; !n.AreViewsConfirmed() && ctx.Err() == nil; _ = wait.Sleep(ctx, interval) {
			attemptContext, cancelAttempt := context.WithTimeout(ctx, n.Timing.Extend(memberCallTimeout, 4))
			if attempt(attemptContext) {
				n.areViewsUnconfirmed.Store(false)
				cancel()
			}
			cancelAttempt()
		}
	}
	var hasRecordFailed atomic.Bool
	foundersLog := rate.Sometimes{Interval: time.Minute}
	var reading sync.WaitGroup
	defer reading.Wait()
	reading.Go(func() {
		repeatUntilConfirmed(recordRetryInterval, func(ctx context.Context) bool {
			err := n.confirmByRecord(ctx)
			hasOtherFounders := errors.Is(err, errOtherFounders)
			if hasOtherFounders {
				foundersLog.Do(func() {
					n.Logger.Warn("this node founds no group, and waits for `genpin member replace`. If the cluster is lost, "+
						"put a new cluster_id in the cluster file, and run `genpin restore`", "cause", err)
				})
			}
			hasRecordFailed.Store(err != nil && !hasOtherFounders)
			return err == nil
		})
	})
	repeatUntilConfirmed(confirmationInterval, func(attemptContext context.Context) bool {
		if !n.isInOutboxSetZero() {
			return n.askWitnesses(attemptContext)
		}
		// A location without the record may be that of a new cluster, or lack its mount.
		if !hasRecordFailed.Load() || !n.askWitnesses(attemptContext) {
			return false
		}
		n.waitForFileDisks(ctx)
		// The witnesses may share this node's machine, and have old disks too. So every node gets one chance to show a running cluster.
		n.checkFileNodes(ctx, slices.DeleteFunc(n.Config.ListNodes(), func(spec *cluster.Node) bool { return spec.Name == n.Name }))
		return ctx.Err() == nil
	})
}

// askWitnesses reports whether the other role has confirmed this node's views: for set 0 a majority of the coordinators,
// and otherwise a confirmed node of set 0.
func (n *Node) askWitnesses(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	witnesses, requiredCount := n.GetMembers().OutboxSets[0], 1
	if n.isInOutboxSetZero() {
		witnesses = n.GetMembers().Coordinators
		requiredCount = witnesses.CountActiveMembers()/2 + 1
	}
	var answerCount atomic.Int64
	var calls sync.WaitGroup
	for _, name := range witnesses.ListNames() {
		calls.Go(func() {
			areConfirmed, err := n.exchangeViews(ctx, name, false)
			// A silent witness must not delay the next call to one that has answered.
			for err == nil && !areConfirmed && !n.isInOutboxSetZero() {
				_ = wait.Sleep(ctx, confirmationInterval) // The call fails once ctx has ended.
				areConfirmed, err = n.exchangeViews(ctx, name, false)
			}
			if err == nil && answerCount.Add(1) >= int64(requiredCount) {
				cancel()
			}
		})
	}
	calls.Wait()
	return answerCount.Load() >= int64(requiredCount)
}
