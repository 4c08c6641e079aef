package node

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/membership/membershippb"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/internal/wal"
)

const (
	// viewWaitDuration is how long ExchangeViews waits for a change. The caller then asks another member, in case this
	// one is cut off from its group.
	viewWaitDuration = 2 * time.Second
	// hostRecordReadPeriod is the mean number of seconds between a host's reads of the record during an outage.
	hostRecordReadPeriod = 4
	// viewsFileName has the committed views, which a node needs to find its peers after a restart of all.
	viewsFileName = "members"
)

// followViews keeps a call of ExchangeViews open to one member of each group, until ctx ends. Members learn the views of
// their own group from its log, so a change reaches every node within a round trip.
func (d *Dialer) followViews(ctx context.Context) {
	var callers sync.WaitGroup
	defer callers.Wait()
	for viewIndex := range d.GetMembers().ListViews() {
		callers.Go(func() { d.followView(ctx, viewIndex) })
	}
}

func (d *Dialer) followView(ctx context.Context, viewIndex int) {
	failureCount := 0
	for index := rand.IntN(int(membership.MaxID)); ctx.Err() == nil; index++ {
		before := d.GetMembers()
		peers := before.ListViews()[viewIndex].ListPeerNames(d.callerName)
		due := wait.AfterAligned(viewWaitDuration / 2)
		if len(peers) > 0 {
			callContext, cancel := context.WithTimeout(ctx, viewWaitDuration+memberCallTimeout)
			_, err := d.exchangeViews(callContext, peers[index%len(peers)], true)
			cancel()
			hasChanged := !slices.Equal(before.ListVersions(), d.GetMembers().ListVersions())
			if failureCount++; hasChanged || err != nil && failureCount < len(peers) {
				continue
			}
			if err != nil {
				d.hasMissedGroup.Store(true)
			}
		}
		failureCount = 0
		_ = wait.Receive(ctx, due)
	}
}

// fetchViewsFromFileNodes asks one random node of the cluster file a second while this node does not serve, or reaches
// no member of some group. Those that it knows may all have been replaced, whether they answer or not. A store host also reads the record. Outbox set 0
// has confirmViews instead.
func (n *Node) fetchViewsFromFileNodes(ctx context.Context) {
	others := slices.DeleteFunc(n.Config.ListNodes(), func(spec *cluster.Node) bool { return spec.Name == n.Name })
	if len(others) == 0 || n.isInOutboxSetZero() {
		return
	}
	for wait.SleepAligned(ctx, viewWaitDuration/2) == nil {
		if !n.hasMissedGroup.Swap(false) && n.IsServing() {
			continue
		}
		name := others[rand.IntN(len(others))].Name
		callContext, cancel := context.WithTimeout(ctx, memberCallTimeout)
		// The next iteration repeats a failed call.
		if !n.isRaftMember() || n.hasObservedHistory(callContext, name) {
			_ = n.ExchangeViews(callContext, name)
		}
		cancel()
		if n.Spec.Role == cluster.RoleStore && rand.IntN(hostRecordReadPeriod) == 0 {
			readContext, cancel := context.WithTimeout(ctx, recordTimeout)
			_ = n.MergeRecordedViews(readContext)
			cancel()
		}
	}
}

// hasObservedHistory reports whether the named node has seen a running cluster since its start. Its views are then those
// of that cluster. A Raft member needs that, because set 0 would adopt the views of a previous one from it.
func (n *Node) hasObservedHistory(ctx context.Context, name string) bool {
	service, err := n.dialMembership(name)
	if err != nil {
		return false
	}
	response, _ := service.ExchangeViews(ctx, &membershippb.ExchangeViewsRequest{Versions: n.GetMembers().ListVersions()})
	return response.GetHistoryId() != 0
}

// isRaftMember reports whether this process is an outbox node or a coordinator.
func (d *Dialer) isRaftMember() bool {
	caller := d.config.FindNode(d.callerName)
	return caller != nil && caller.Role.HasRaftGroups()
}

func (n *Node) getViewsPath() string {
	return n.FS.PathJoin(n.Config.GetNodeDirectory(n.Spec), viewsFileName)
}

// loadViews carries on without a damaged file, because the other nodes have the views too.
func (n *Node) loadViews() {
	var stored membershippb.MembershipViews
	data, err := wal.ReadFile(n.FS, n.getViewsPath())
	if err == nil {
		err = errors.Join(stored.UnmarshalVT(data), n.mergeViews(&stored))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.Logger.Warn("cannot read the stored members; asking the nodes of the cluster file", "error", err)
	}
}

// storeViews writes the views after each change, until ctx ends.
func (n *Node) storeViews(ctx context.Context) {
	stored := n.initial.ListVersions()
	for isLast := false; ; {
		members, changed := n.WatchMembers()
		var retry <-chan time.Time
		if !slices.Equal(members.ListVersions(), stored) {
			data, err := members.EncodeNewerViews(nil).MarshalVT()
			if err = errors.Join(err, wal.WriteFile(n.FS, n.getViewsPath(), data)); err == nil {
				stored = members.ListVersions()
			} else {
				n.Logger.Warn("cannot store the members", "error", err)
				retry = time.After(5 * viewWaitDuration)
			}
		}
		if isLast {
			return
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
			isLast = true
		}
	}
}

// maintainViews follows and stores the views until ctx ends.
func (n *Node) maintainViews(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	if n.Directory != "" {
		tasks.Go(func() { n.storeViews(ctx) })
		tasks.Go(func() { n.removeEmptyFileAtFirstHistory(ctx) })
	}
	if n.viewRecord != nil && n.isInOutboxSetZero() {
		tasks.Go(func() { n.recordViews(ctx) })
	}
	tasks.Go(func() { n.fetchViewsFromFileNodes(ctx) })
	n.followViews(ctx)
}
