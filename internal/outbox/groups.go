package outbox

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/leadership"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outbox/feed"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/replication"
)

// groups holds this node's Raft members, and a route to the leader of every group.
type groups struct {
	node    *node.Node
	options options
	router  *router.Router
	host    *replication.Host
	cuts    cutlog.Log
	// remoteCuts is cuts outside set 0, and otherwise nil.
	remoteCuts   *cutlog.Remote
	epochClaimer *epochClaimer
	epochBarrier *epochBarrier
	// sequencer and bulk are nil outside set 0.
	sequencer *sequencerMember
	bulk      *partitionMember
	// livePartitions are this set's; allPartitions also has bulk.
	livePartitions []*partitionMember
	allPartitions  []*partitionMember
	sequencerRoute *router.Route
	// partitionRoutes is indexed by partition and ends with the bulk partition.
	partitionRoutes []*partitionRoute
	memberOrder     *memberOrder
	link            *sequencerLink
	flusher         *flusher
	oneOffCount     atomic.Uint64
	catchUp         catchUpDetector
	// segmentBytes is the result of computeSegmentBytes.
	segmentBytes int
}

// partitionRoute is the route of a partition, with this node's member, which is nil outside the partition's set.
type partitionRoute struct {
	*router.Route
	partition *partitionMember
}

func newGroups(env *environment) (*groups, error) {
	n := env.node
	outbox := &n.Config.Outbox
	host, err := replication.NewHost(replication.HostConfig{
		Name: n.Name, Members: n.GetOwnView(), FS: n.FS, Directory: n.Directory, Logger: n.Logger,
		Dial: n.Dial, Registrar: n.GRPC, UnsafeSkipMembers: n.UnsafeSkipMembers, Timing: n.Timing,
		GetReach:  func() leadership.Reach { return n.Sites.GetReach(n.GetOwnView()) },
		OnMembers: n.MergeOwnView, AreChangesEnabled: n.CanChangeMembers, IsViewConfirmed: n.AreViewsConfirmed,
	})
	if err != nil {
		return nil, err
	}
	n.AttachHost(host)
	g := &groups{
		node: env.node, options: env.options, router: env.router,
		host: host, memberOrder: newMemberOrder(env),
	}
	usage, _ := n.FS.GetDiskUsage(n.Directory) // The diskMonitor reports an error.
	// A set has its share of the live partitions, and at most also the sequencer and the bulk partition.
	g.segmentBytes = computeSegmentBytes(usage.TotalBytes, (outbox.PartitionCount-1)/len(outbox.Sets)+3)
	g.sequencerRoute = env.router.NewRoute("sequencer", 0, 0)
	logConfig := cutlog.Config{
		OnFormatVersion: n.RaiseFormatVersion,
		NodeName:        n.Name, Logger: n.Logger, Router: env.router, Route: g.sequencerRoute,
		PartitionCount: outbox.PartitionCount + 1, Layout: env.layout.Encoded,
		TailCutCount: env.options.tailCutCount, ExtraRetainedCuts: env.options.extraRetainedCuts,
	}
	if n.Spec.Set == 0 {
		g.sequencer = newSequencerMember(env, logConfig)
		g.cuts = g.sequencer.cuts
		g.sequencer.group, err = g.addGroup(g.sequencerRoute, g.sequencer)
		if err != nil {
			return nil, err
		}
	} else {
		logConfig.OnFormatVersion = n.LoadFormatRecord()
		g.remoteCuts = cutlog.NewRemote(logConfig)
		g.cuts = g.remoteCuts
	}
	g.link = &sequencerLink{
		node: env.node, fail: env.fail,
		cuts: g.cuts, remoteCuts: g.remoteCuts, sequencer: g.sequencer, route: g.sequencerRoute,
		reportSignal: make(chan struct{}, 1),
	}
	g.flusher = &flusher{cutInterval: outbox.CutInterval, link: g.link, signal: make(chan struct{}, 1)}
	g.epochClaimer = &epochClaimer{groups: g, failures: map[string]error{}}
	g.epochBarrier = newEpochBarrier(g)
	for index := range outbox.PartitionCount + 1 {
		if err := g.addPartition(env, index); err != nil {
			return nil, err
		}
	}
	// The members and the components that they call depend on each other.
	g.link.livePartitions = g.livePartitions
	g.flusher.partitions = g.allPartitions
	if g.sequencer != nil {
		g.sequencer.livePartitions = g.livePartitions
		g.sequencer.bulk = g.bulk
	}
	return g, nil
}

// addGroup makes this node a member of the group of target.
func (g *groups) addGroup(target *router.Route, machine replication.StateMachine) (*replication.Group, error) {
	group, err := g.host.AddGroup(replication.GroupConfig{
		Name: target.Name, StateMachine: machine, SnapshotEntries: g.options.snapshotEntries,
		SnapshotBytes: g.segmentBytes, SegmentBytes: cmp.Or(g.options.segmentBytes, g.segmentBytes), UsesReserve: target == g.sequencerRoute,
		// In set 0 the cut follows a partition's commit on the same streams, and followers need both.
		DefersCommitNotices: g.node.Spec.Set == 0 && target != g.sequencerRoute,
	})
	target.Group = group
	return group, err
}

// addPartition adds the route of a partition, and a member if it belongs to this node's set.
func (g *groups) addPartition(env *environment, index int) error {
	outbox := &g.node.Config.Outbox
	set := outbox.GetPartitionSet(index)
	isBulk := index == outbox.GetBulkPartition()
	name := fmt.Sprintf("partition-%d", index)
	if isBulk {
		name = "bulk"
	}
	target := &partitionRoute{Route: g.router.NewRoute(name, set, index)}
	g.partitionRoutes = append(g.partitionRoutes, target)
	if set != g.node.Spec.Set {
		return nil
	}
	member := &partitionMember{
		node: env.node, ctx: env.ctx, fail: env.fail, tokens: env.tokens, appendSeconds: env.metrics.appendSeconds,
		groups: g, index: index, name: target.Name, isBulk: isBulk, route: target.Route, cuts: g.cuts, flusher: g.flusher,
		state: partition.NewState(), applyTime: time.Now(),
	}
	target.partition = member
	g.allPartitions = append(g.allPartitions, member)
	if isBulk {
		g.bulk = member
	} else {
		g.livePartitions = append(g.livePartitions, member)
	}
	var err error
	member.group, err = g.addGroup(target.Route, member)
	return err
}

func (g *groups) listFeedPartitions() (partitions []feed.Partition) {
	for _, member := range g.allPartitions {
		partitions = append(partitions, feed.Partition{Index: member.index, Name: member.name, IsBulk: member.isBulk, Log: member.group})
	}
	return partitions
}

// isLeaderWithFollowers reports whether this node leads the set's first partition and has a follower at its site.
func (g *groups) isLeaderWithFollowers() bool {
	first := g.livePartitions[0]
	hasLocalPeer := slices.ContainsFunc(g.node.GetOwnView().ListPreferredMembers(), func(member membership.Member) bool {
		return member.Site == g.node.Spec.Site && member.Name != g.node.Name
	})
	return hasLocalPeer && first.group.GetTermState().IsLeader
}

func (g *groups) getBulkRoute() *router.Route {
	return g.partitionRoutes[len(g.partitionRoutes)-1].Route
}

// selectPartition returns the route of a stream's partition. One-off appends rotate over this set's
// partitions and prefer those that this node leads, and then those whose leader it hears.
func (g *groups) selectPartition(stream string) *partitionRoute {
	if stream != "" {
		return g.partitionRoutes[cluster.GetStreamPartition(stream, g.node.Config.Outbox.PartitionCount)]
	}
	var selected *partitionRoute
	first := g.oneOffCount.Add(1)
	for i := range uint64(len(g.livePartitions)) {
		candidate := g.partitionRoutes[g.livePartitions[(first+i)%uint64(len(g.livePartitions))].index]
		if candidate.IsLocalLeader() {
			return candidate
		}
		if leader, _ := candidate.WatchLeader(); leader != "" || selected == nil {
			selected = candidate
		}
	}
	return selected
}

// assignPreferredLeaders keeps set 0's partitions on the sequencer's leader, where a commit reaches the
// sequencer and a cut reaches the producer with no message. Other sets spread their leaders, which
// spreads their network traffic, unless the sites decide. See journal/outbox-log.md.
func (g *groups) assignPreferredLeaders(ctx context.Context) error {
	for {
		var leadership replication.Leadership
		var changed <-chan struct{}
		var members []string
		if g.sequencer != nil {
			leadership, changed = g.sequencer.group.WatchLeadership()
		} else {
			members, changed = g.memberOrder.watchMembers()
		}
		for _, member := range g.allPartitions {
			preferred := leadership.Leader
			if g.sequencer == nil && g.node.Spec.Site == "" {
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
