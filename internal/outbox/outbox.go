// Package outbox runs an outbox node: partitions that save transactions, the sequencer that binds
// them to generations, and the subscriptions that deliver those to the stores.
//
// Invariants:
//   - No response reveals a stream's progress before a committed cut covers it.
//   - A refusal that depends on replicated state is sent only after a linearizable check.
//   - A subscriber gets a generation only after every entry of it was read and counted.
//   - A history that a coordinator or an outbox peer shows to be incomplete is not extended.
//
// The decisions are in the packages partition and sequencer; this package does their I/O.
package outbox

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/token"
	"github.com/bilmora/genpin/internal/wait"
)

// options are the settings that only tests change.
type options struct {
	streamIdleTimeout   time.Duration
	backfillIdleTimeout time.Duration
	// snapshotEntries and segmentBytes are 0 for the defaults of package replication.
	snapshotEntries int
	segmentBytes    int
	// tailCutCount and sliceCacheBytes bound the cuts and the mutations that stay in memory.
	tailCutCount    int
	sliceCacheBytes int
	// extraRetainedCuts are kept below the trim generation, for the receipts of late retries.
	extraRetainedCuts uint64
}

var defaultOptions = options{
	streamIdleTimeout: limits.StreamIdleTimeout, backfillIdleTimeout: limits.BackfillIdleTimeout,
	tailCutCount: 8192, sliceCacheBytes: 64 << 20, extraRetainedCuts: 65536,
}

// server is one outbox node.
type server struct {
	genpinv1.UnimplementedAppendServiceServer
	genpinv1.UnimplementedSubscriptionServiceServer
	genpinv1.UnimplementedOutboxServiceServer
	genpinv1.UnimplementedOutboxPeerServiceServer

	node    *node.Node
	options options
	tokens  token.Codec
	shards  shardLayout
	metrics *metrics
	// ctx ends when the node stops; fail stops it with an error.
	ctx  context.Context
	fail context.CancelCauseFunc

	cuts *cutLog
	// sequencer and bulk are nil outside set 0.
	sequencer *sequencerMember
	bulk      *partitionMember
	// livePartitions are this set's; allPartitions also has bulk.
	livePartitions []*partitionMember
	allPartitions  []*partitionMember
	sequencerRoute *route
	// partitionRoutes is indexed by partition and includes the bulk partition.
	partitionRoutes []*route
	feed            *feed

	// reportSignal wakes the goroutine that reports progress to a sequencer on another node.
	reportSignal chan struct{}
	// flushSignal is notified when a batch opens. While isFlushing, flushBatches announces commits.
	flushSignal       chan struct{}
	isFlushing        atomic.Bool
	queuedBytes       atomic.Int64
	oneOffCount       atomic.Uint64
	diskFullError     atomic.Pointer[apierror.Error]
	checkpointByStore [genpinv1.Store_STORE_DOCUMENT + 1]atomic.Pointer[liveCheckpoint]
	chunkProposed     wait.Broadcast
}

// Run runs an outbox node until ctx ends.
func Run(ctx context.Context, n *node.Node) error { return runWithOptions(ctx, n, defaultOptions) }

func runWithOptions(parent context.Context, n *node.Node, options options) error {
	ctx, fail := context.WithCancelCause(parent)
	defer fail(nil)
	s := &server{
		node: n, options: options, tokens: token.NewCodec(n.Config.ClusterID), shards: newShardLayout(n.Config),
		ctx: ctx, fail: fail, reportSignal: make(chan struct{}, 1), flushSignal: make(chan struct{}, 1),
	}
	s.cuts = newCutLog(s)
	s.feed = newFeed(s)
	host, err := s.createGroups()
	if err != nil {
		return err
	}
	s.metrics = newMetrics(s)
	genpinv1.RegisterAppendServiceServer(n.GRPC, s)
	genpinv1.RegisterSubscriptionServiceServer(n.GRPC, s)
	genpinv1.RegisterOutboxServiceServer(n.GRPC, s)
	genpinv1.RegisterOutboxPeerServiceServer(n.GRPC, s)
	if err := genpinv1.RegisterAppendServiceHandlerServer(ctx, n.JSON, s); err != nil {
		return err
	}

	tasks := []func(context.Context) error{
		host.Run, n.Serve, s.assignPreferredLeaders, s.syncWithSequencer, s.feed.run, s.feed.confirmPeriodically, s.feed.sendHeartbeats,
		s.flushBatches, s.monitorDisk, s.trimLogs, s.expireIdleState,
	}
	if s.sequencer != nil {
		tasks = append(tasks, s.sequencer.run)
	}
	var group errgroup.Group
	for _, task := range tasks {
		group.Go(func() error {
			err := task(ctx)
			if err != nil {
				fail(err)
			}
			return err
		})
	}
	if group.Wait(); parent.Err() != nil { //nolint:errcheck // The first error is the cause of ctx.
		return nil
	}
	return context.Cause(ctx)
}

// createGroups creates this node's Raft members and a route to the leader of every group.
func (s *server) createGroups() (*replication.Host, error) {
	n, outbox := s.node, &s.node.Config.Outbox
	host, err := replication.NewHost(replication.HostConfig{
		Name: n.Name, Members: listSetMembers(outbox, n.Spec.Set), FS: n.FS, Directory: n.Directory, Logger: n.Logger,
		Dial: n.Dial, Registrar: n.GRPC, UnsafeSkipMembers: n.UnsafeSkipMembers,
	})
	if err != nil {
		return nil, err
	}
	addGroup := func(name string, machine replication.StateMachine) (*replication.Group, error) {
		return host.AddGroup(replication.GroupConfig{
			Name: name, StateMachine: machine, SnapshotEntries: s.options.snapshotEntries, SegmentBytes: s.options.segmentBytes,
			// In set 0 the cut follows a partition's commit on the same streams, and followers need both.
			DefersCommitNotices: n.Spec.Set == 0 && name != s.sequencerRoute.name,
		})
	}
	s.sequencerRoute = &route{name: "sequencer", members: listSetMembers(outbox, 0)}
	if n.Spec.Set == 0 {
		s.sequencer = newSequencerMember(s)
		if s.sequencer.group, err = addGroup(s.sequencerRoute.name, s.sequencer); err != nil {
			return nil, err
		}
		s.sequencerRoute.group = s.sequencer.group
	}
	for index := range outbox.PartitionCount + 1 {
		set := outbox.GetPartitionSet(index)
		target := &route{name: fmt.Sprintf("partition-%d", index), members: listSetMembers(outbox, set)}
		target.guess.Store(uint32(index))
		if index == outbox.GetBulkPartition() {
			target.name = "bulk"
		}
		s.partitionRoutes = append(s.partitionRoutes, target)
		if set != n.Spec.Set {
			continue
		}
		member := newPartitionMember(s, index, target.name)
		if member.group, err = addGroup(target.name, member); err != nil {
			return nil, err
		}
		target.group, target.partition = member.group, member
		s.allPartitions = append(s.allPartitions, member)
		if index == outbox.GetBulkPartition() {
			s.bulk = member
		} else {
			s.livePartitions = append(s.livePartitions, member)
		}
	}
	return host, nil
}

// assignPreferredLeaders keeps set 0's partitions on the sequencer's leader, where a commit reaches the
// sequencer and a cut reaches the producer with no message. Other sets spread their leaders, which
// spreads their network traffic. See journal/outbox-log.md.
func (s *server) assignPreferredLeaders(ctx context.Context) error {
	for {
		var leadership replication.Leadership
		var changed <-chan struct{}
		if s.sequencer != nil {
			leadership, changed = s.sequencer.group.WatchLeadership()
		}
		for _, member := range s.allPartitions {
			preferred := leadership.Leader
			if members := s.partitionRoutes[member.index].members; s.sequencer == nil {
				preferred = members[member.index%len(members)]
			}
			if err := member.group.SetPreferredLeader(preferred); err != nil {
				return err
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

func listSetMembers(outbox *cluster.Outbox, set int) []string {
	var names []string
	for _, member := range outbox.Sets[set].Nodes {
		names = append(names, member.Name)
	}
	return names
}
