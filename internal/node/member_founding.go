package node

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/membership/membershippb"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/internal/wal"
)

// An empty node of outbox set 0 whose backup location is not mounted looks like a node of a new cluster. If its set has
// grown since the cluster file was written, it would found a second cluster. Two rules oppose that:
//
//   - It founds none until every other disk of its file is known to be unused, nor while a member that its file
//     lacks calls it (waitForFileDisks).
//   - If those disks were lost too and no such call arrives, it leaves its history as soon as it learns of the first one
//     (supersedeHistory). Its gateways and coordinators then refuse reads (GetOutboxHistoryID).

const (
	// emptyFileName exists from the creation of a data directory until its node has observed a history.
	emptyFileName       = "empty"
	foundingLogInterval = 10 * time.Second
	// peerCallDelay exceeds the interval at which a member tries to connect to a peer that is down.
	peerCallDelay = 400 * time.Millisecond
	// unknownPeerTimeout exceeds the interval at which a member repeats a stream that a peer has refused.
	unknownPeerTimeout = 5 * time.Second
)

var errDiskUsed = errors.New("its data directory belongs to a cluster that exists; empty it if that is a previous one with this cluster_id")

func (n *Node) getEmptyFilePath() string {
	return n.FS.PathJoin(n.Config.GetNodeDirectory(n.Spec), emptyFileName)
}

// recordEmptyDirectory must precede the creation of n.Directory.
func (n *Node) recordEmptyDirectory() error {
	if _, err := n.FS.Stat(n.Directory); !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return wal.WriteFile(n.FS, n.getEmptyFilePath(), nil)
}

// removeEmptyFile ignores a failure, which only makes a later start wait for more nodes.
func (n *Node) removeEmptyFile() {
	if n.FS.Remove(n.getEmptyFilePath()) == nil {
		_ = wal.SyncDirectory(n.FS, n.Config.GetNodeDirectory(n.Spec))
	}
}

func (n *Node) removeEmptyFileAtFirstHistory(ctx context.Context) {
	for n.mayFoundCluster() {
		if wait.Sleep(ctx, confirmationInterval) != nil {
			return
		}
	}
	n.removeEmptyFile()
}

// mayFoundCluster reports whether this node has observed no history since its directory was created.
func (n *Node) mayFoundCluster() bool {
	_, err := n.FS.Stat(n.getEmptyFilePath())
	return !errors.Is(err, fs.ErrNotExist) && n.observedHistoryID.Load() == 0 && !n.isDiskUsed.Load()
}

// MarkDiskUsed says that the data directory has data of a history. ExchangeViews shows that only seconds later.
func (n *Node) MarkDiskUsed() { n.isDiskUsed.Store(true) }

// waitForFileDisks returns once every other node of the cluster file that has a disk has answered and this node
// cannot found a second cluster, mayFoundCluster no longer holds, or ctx has ended.
func (n *Node) waitForFileDisks(ctx context.Context) {
	pending := slices.DeleteFunc(n.Config.ListNodes(), func(spec *cluster.Node) bool {
		return spec.Name == n.Name || spec.Role == cluster.RoleGateway
	})
	pendingLog := rate.Sometimes{Interval: foundingLogInterval}
	for start := time.Now(); n.mayFoundCluster() && ctx.Err() == nil; _ = wait.Sleep(ctx, confirmationInterval) {
		errs := n.checkFileNodes(ctx, pending)
		if n.mayHaveUnknownPeers() {
			if peer := n.memberService.peerCalls.unknown.Load(); peer != nil {
				pendingLog.Do(func() {
					n.Logger.Warn("no new cluster starts while a member that the cluster file lacks calls this node. "+
						"Mount backup_url, or stop that member if it belongs to a previous cluster", "member", peer.name)
				})
			}
			continue
		}
		if pending = slices.DeleteFunc(pending, func(spec *cluster.Node) bool { return errs[spec.Name] == nil }); len(pending) == 0 {
			// After a crash, the others must not take the cluster that this node is founding for an earlier one.
			n.removeEmptyFile()
			return
		}
		// Its set founds nothing if a peer has a log, or if it is known to have changed.
		isUnanswered := func(spec *cluster.Node) bool { return !errors.Is(errs[spec.Name], errDiskUsed) }
		isPeer := func(spec *cluster.Node) bool { return spec.Role == cluster.RoleOutbox && spec.Set == 0 }
		if !slices.ContainsFunc(pending, isUnanswered) && (slices.ContainsFunc(pending, isPeer) || !n.GetOwnView().IsInitial()) {
			return
		}
		if time.Since(start) >= memberCallTimeout {
			pendingLog.Do(func() {
				n.Logger.Warn("a new cluster starts only when every outbox node, coordinator and store host of the cluster file has answered. "+
					"If the cluster is not new, mount backup_url", "pending_count", len(pending), "first_pending", pending[0].Name, "cause", errs[pending[0].Name])
			})
		}
	}
}

// peerCalls is what the calls of Raft members show to a node that might found a cluster.
type peerCalls struct {
	listenTime atomic.Pointer[time.Time]
	// unknown is the latest call of a member that this node's views lack.
	unknown atomic.Pointer[peerCall]
}

type peerCall struct {
	name string
	time time.Time
}

func (n *Node) recordPeerCall(method, callerName string) {
	if method == "/genpin.v1.ReplicationService/Send" && n.GetMembers().FindNode(callerName).Name == "" {
		n.memberService.peerCalls.unknown.Store(&peerCall{callerName, time.Now()})
	}
}

// mayHaveUnknownPeers reports whether members that have joined this node's group call it, or have had no time to.
func (n *Node) mayHaveUnknownPeers() bool {
	listenTime, peer := n.memberService.peerCalls.listenTime.Load(), n.memberService.peerCalls.unknown.Load()
	hasListened := listenTime != nil && time.Since(*listenTime) > n.Timing.Extend(peerCallDelay, 4)
	return n.GetOwnView().IsInitial() && (!hasListened || peer != nil && time.Since(peer.time) < unknownPeerTimeout)
}

// checkFileNodes returns the result of checkFileNode by node name.
func (n *Node) checkFileNodes(ctx context.Context, specs []*cluster.Node) map[string]error {
	ctx, cancel := context.WithTimeout(ctx, n.Timing.Extend(memberCallTimeout, 4))
	defer cancel()
	errs := map[string]error{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, spec := range specs {
		calls.Go(func() {
			err := n.checkFileNode(ctx, spec.Name)
			mutex.Lock()
			defer mutex.Unlock()
			errs[spec.Name] = err
		})
	}
	calls.Wait()
	return errs
}

// checkFileNode returns nil if the named node has an unused disk, and errDiskUsed if it has another but no view that this
// one lacks. It adopts the views of a node that has observed a history.
func (n *Node) checkFileNode(ctx context.Context, name string) error {
	service, err := n.dialMembership(name)
	if err != nil {
		return err
	}
	response, err := service.ExchangeViews(ctx, &membershippb.ExchangeViewsRequest{Versions: n.GetMembers().ListVersions()})
	switch {
	case status.Code(err) == codes.Unimplemented || apierror.GetReason(err) == apierror.IdentityMismatch:
		return nil
	case err != nil:
		return err
	case response.HistoryId != 0:
		return cmp.Or(n.mergeViews(response.Newer), errDiskUsed)
	case len(response.Newer.GetViews()) > 0:
		return errors.New("its data directory has changed members; empty it if it belongs to a previous cluster with this cluster_id")
	case response.IsDiskUsed:
		return errDiskUsed
	}
	return nil
}

// supersedeHistory ends the role if view, which is of this node's group, was committed in another history, while no
// group has changed in the observed one. RunProcess then continues with view, under which the node's logs are foreign.
func (n *Node) supersedeHistory(view membership.View, source string) {
	members, observedID := n.GetMembers(), n.observedHistoryID.Load()
	if view.IsInitial() || members.GetHistoryID() != 0 || observedID == 0 || observedID == view.GetHistoryID() {
		return
	}
	if members = members.WithView(n.getViewIndex(), view); n.supersedingMembers.CompareAndSwap(nil, &members) {
		n.Logger.Error("this node belongs to a second cluster with its cluster_id, and stops serving it. Mount backup_url, empty the data "+
			"directories of that cluster's nodes, and repeat the writes that it has acknowledged", "source", source, "members", view.ListNames())
		n.changed.Notify()
	}
}

// recordOutboxHistory believes only the nodes of the file's set 0, because another may have survived a previous cluster.
// A history without a changed view does not count, because it may be the second cluster's.
func (r *memberRegistry) recordOutboxHistory(name string, response *membershippb.ExchangeViewsResponse) {
	if response.HistoryId == 0 || r.initial.OutboxSets[0].FindByName(name).ID == 0 {
		return
	}
	var historyID uint64
	if slices.ContainsFunc(response.Versions, func(version uint64) bool { return version > r.initial.OutboxSets[0].GetVersion() }) {
		historyID = response.HistoryId
	}
	r.outboxHistoryID.Store(historyID)
}

// recordCallersHistory is recordOutboxHistory for a coordinator, which gets the views from the outbox's calls.
func (n *Node) recordCallersHistory(callerName string, request *membershippb.ExchangeViewsRequest) {
	view, err := membership.DecodeView(request.Newer.GetViews()[uint32(GetViewIndex(cluster.RoleOutbox, 0))])
	if err == nil && !view.IsInitial() && (request.IsServingOutbox || n.initial.OutboxSets[0].FindByName(callerName).ID != 0) {
		n.outboxHistoryID.Store(view.GetHistoryID())
	}
}

// sendViewsToFileCoordinators runs while a removed node of set 0 waits. It does not listen, and the coordinators of its
// file may be those of a second cluster that it has founded, which no other node calls.
func (n *Node) sendViewsToFileCoordinators(ctx context.Context) {
	for wait.SleepAligned(ctx, viewWaitDuration/2) == nil {
		for _, name := range n.initial.Coordinators.ListNames() {
			callContext, cancel := context.WithTimeout(ctx, memberCallTimeout)
			_ = n.ExchangeViews(callContext, name) // The next iteration repeats a failed call.
			cancel()
		}
	}
}

// GetOutboxHistoryID returns the history that a node of set 0 has last reported, or 0 if no group has changed in it. It is
// 0 in an outbox node.
func (r *memberRegistry) GetOutboxHistoryID() uint64 { return r.outboxHistoryID.Load() }

// ForgetOutboxHistory makes GetOutboxHistoryID return 0 until the next report.
func (r *memberRegistry) ForgetOutboxHistory() { r.outboxHistoryID.Store(0) }
