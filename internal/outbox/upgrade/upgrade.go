// Package upgrade raises the cluster's format version once every node supports it. See package format.
//
// The poll only selects a time at which the raise excludes no node. Safety does not depend on it: a node that the poll
// has missed, or that is downgraded after it, is refused by every node that has the raised version.
package upgrade

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	pollInterval = 500 * time.Millisecond
	// callTimeout bounds one poll, and one attempt to commit the raise.
	callTimeout = 2 * time.Second

	outdatedCause = "runs an earlier release"
)

// Raiser runs on each member of the sequencer, and acts while that member leads.
type Raiser struct {
	Node *node.Node
	// GetHead returns the newest committed cut, or nil if there is none.
	GetHead  func() *outboxpb.Cut
	IsLeader func() bool
	// CommitVersion commits a cut with the format version.
	CommitVersion func(ctx context.Context, version uint32) error

	blockers atomic.Pointer[map[string]string]
}

// Run returns when ctx ends or the cluster has format.Current. It never fails.
func (r *Raiser) Run(ctx context.Context) error {
	defer r.blockers.Store(nil)
	for wait.Sleep(ctx, pollInterval) == nil {
		head := r.GetHead()
		if head.GetFormatVersion() >= format.Current {
			break
		}
		if head == nil || !r.IsLeader() {
			r.blockers.Store(nil)
			continue
		}
		blockers := pollNodes(ctx, r.Node)
		r.blockers.Store(&blockers)
		if len(blockers) == 0 {
			r.raiseVersion(ctx)
		}
	}
	return nil
}

// GetBlockers returns OutboxStatus.upgrade_blockers. The caller must not modify it. r may be nil.
func (r *Raiser) GetBlockers() map[string]string {
	if r == nil {
		return nil
	}
	if blockers := r.blockers.Load(); blockers != nil {
		return *blockers
	}
	return nil
}

func (r *Raiser) raiseVersion(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := r.CommitVersion(ctx, format.Current); err != nil {
		r.Node.Logger.Info("cannot raise the format version yet", "error", err)
		return
	}
	r.Node.Logger.Info("raised the format version, because every node supports it", "format_version", format.Current)
}

// IsOutdatedNodeRunning reports whether a node answers that does not support format.Current.
func IsOutdatedNodeRunning(ctx context.Context, n *node.Node) bool {
	return slices.Contains(slices.Collect(maps.Values(pollNodes(ctx, n))), outdatedCause)
}

// pollNodes returns the cause for each node that is not known to support format.Current. It asks the current members
// and the hosts of the cluster file. They name their outdated callers, which include the hosts that this file lacks.
func pollNodes(ctx context.Context, n *node.Node) map[string]string {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	specs := n.GetMembers().ListNodes()
	for _, spec := range n.Config.ListNodes() {
		if spec.Role == cluster.RoleStore {
			specs = append(specs, membership.Member{Name: spec.Name, Address: spec.Address})
		}
	}
	responses := make([]*genpinv1.FormatSupport, len(specs))
	errs := make([]error, len(specs))
	var running sync.WaitGroup
	for index, spec := range specs {
		running.Go(func() { responses[index], errs[index] = fetchSupport(ctx, n, spec) })
	}
	running.Wait()

	blockers := map[string]string{}
	for index, spec := range specs {
		if err := errs[index]; err != nil && status.Code(err) != codes.Unimplemented {
			blockers[spec.Name] = fmt.Sprintf("does not answer: %s", status.Convert(err).Message())
		} else if responses[index].GetFormatVersion() < format.Current {
			blockers[spec.Name] = outdatedCause
		}
		for _, callerName := range responses[index].GetOutdatedCallers() {
			blockers[callerName] = outdatedCause
		}
	}
	return blockers
}

func fetchSupport(ctx context.Context, n *node.Node, spec membership.Member) (*genpinv1.FormatSupport, error) {
	connection, err := n.DialNode(spec.Name, spec.Address)
	if err != nil {
		return nil, err
	}
	return genpinv1.NewFormatServiceClient(connection).GetFormatSupport(ctx, &genpinv1.GetFormatSupportRequest{})
}
