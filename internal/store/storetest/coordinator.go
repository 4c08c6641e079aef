package storetest

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
)

type coordinatorState struct {
	name         string
	isSilent     bool
	floor        uint64
	published    uint64
	backupWriter string
	// reports holds each replica's latest report, with its identity.
	reports     map[string]*genpinv1.HostReport
	reportCount int
	openCalls   map[string]int
	// placements holds, for each host, true for the shards that it must add and false for those that it must drop.
	placements       map[string]map[uint32]bool
	placementVersion uint64
}

// SetFloor commits a floor.
func (c *Cluster) SetFloor(floor uint64) {
	c.updateState(func() { c.leader.floor, c.leader.published = floor, max(c.leader.published, floor) })
}

// SetPublished publishes generation, and leaves the floor.
func (c *Cluster) SetPublished(generation uint64) {
	c.updateState(func() { c.leader.published = generation })
}

// SetBackupWriter makes the named replica write backups.
func (c *Cluster) SetBackupWriter(name string) {
	c.updateState(func() { c.leader.backupWriter = name })
}

// ChangeLeader makes the other coordinator the leader, which has no reports at first. If isSilent is set, the
// previous leader does not end its calls, but stops sending.
func (c *Cluster) ChangeLeader(isSilent bool) {
	c.updateState(func() {
		next := c.Config.Coordinators[0].Name
		if c.leader.name == next {
			next = c.Config.Coordinators[1].Name
		}
		c.leader.name, c.leader.isSilent = next, isSilent
		clear(c.leader.reports)
	})
}

// AssignShard tells the named host to hold a shard or, if isHeld is false, to delete it.
func (c *Cluster) AssignShard(name string, shard uint32, isHeld bool) {
	c.updateState(func() {
		if c.leader.placements[name] == nil {
			c.leader.placements[name] = map[uint32]bool{}
		}
		c.leader.placements[name][shard] = isHeld
		c.leader.placementVersion++
	})
}

// UnassignShard undoes AssignShard.
func (c *Cluster) UnassignShard(name string, shard uint32) {
	c.updateState(func() { delete(c.leader.placements[name], shard) })
}

// GetReport returns the latest report of the named host, or nil. With several shards it has what holds for all of them:
// the lowest generations, the phase that is furthest from serving, and the total sizes.
func (c *Cluster) GetReport(name string) *genpinv1.ReplicaReport {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return summarizeReport(c.leader.reports[name])
}

// GetShardReport returns the named host's latest report about one shard, or nil.
func (c *Cluster) GetShardReport(name string, shard uint32) *genpinv1.ReplicaReport {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.leader.reports[name].GetShards() {
		if entry.Shard == shard {
			return entry.Report
		}
	}
	return nil
}

// WaitForErasureObstacle waits until the named host reports an erasure_obstacle that has expected, or none if that is empty.
func (c *Cluster) WaitForErasureObstacle(name, expected string) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("%s has the erasure_obstacle %q", name, expected), func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		report := c.leader.reports[name]
		return report != nil && strings.Contains(report.ErasureObstacle, expected) && (expected == "") == (report.ErasureObstacle == "")
	})
}

func summarizeReport(host *genpinv1.HostReport) *genpinv1.ReplicaReport {
	if len(host.GetShards()) == 0 {
		return nil
	}
	summary := proto.CloneOf(host.Shards[0].Report)
	summary.Identity = host.Identity
	for _, entry := range host.Shards[1:] {
		report := entry.Report
		summary.DurableGeneration = min(summary.DurableGeneration, report.DurableGeneration)
		summary.Floor = min(summary.Floor, report.Floor)
		summary.BackupGeneration = min(summary.BackupGeneration, report.BackupGeneration)
		summary.RestoreGeneration = max(summary.RestoreGeneration, report.RestoreGeneration)
		summary.LiveBytes += report.LiveBytes
		summary.HistoryBytes += report.HistoryBytes
		summary.AppliedMutationCount += report.AppliedMutationCount
		if summary.Phase == genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING || report.Phase == genpinv1.ReplicaPhase_REPLICA_PHASE_RESTORING {
			summary.Phase = report.Phase
		}
	}
	return summary
}

// ForgetReport discards the latest report of the named replica, and returns it. The replica must have stopped.
func (c *Cluster) ForgetReport(name string) *genpinv1.ReplicaReport {
	c.t.Helper()
	var report *genpinv1.ReplicaReport
	c.WaitUntil("the progress call of "+name+" has ended", func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if report = summarizeReport(c.leader.reports[name]); c.leader.openCalls[name] > 0 {
			return false
		}
		delete(c.leader.reports, name)
		return true
	})
	return report
}

// WaitForReport waits until the latest report of the named replica satisfies isExpected, and returns it.
func (c *Cluster) WaitForReport(name, description string, isExpected func(*genpinv1.ReplicaReport) bool) (report *genpinv1.ReplicaReport) {
	c.t.Helper()
	c.WaitUntil(name+" reports "+description, func() bool {
		report = c.GetReport(name)
		return report != nil && isExpected(report)
	})
	return report
}

// WaitForDurable waits until the named replica reports that it serves generation.
func (c *Cluster) WaitForDurable(name string, generation uint64) *genpinv1.ReplicaReport {
	c.t.Helper()
	return c.WaitForReport(name, fmt.Sprint("durable generation ", generation), func(report *genpinv1.ReplicaReport) bool {
		return report.DurableGeneration >= generation && report.Phase != genpinv1.ReplicaPhase_REPLICA_PHASE_RESTORING
	})
}

// WaitForFloor waits until the named replica reports floor.
func (c *Cluster) WaitForFloor(name string, floor uint64) {
	c.t.Helper()
	c.WaitForReport(name, fmt.Sprint("floor ", floor), func(report *genpinv1.ReplicaReport) bool { return report.Floor == floor })
}

// WaitForPhase waits until the named replica reports phase.
func (c *Cluster) WaitForPhase(name string, phase genpinv1.ReplicaPhase) *genpinv1.ReplicaReport {
	c.t.Helper()
	return c.WaitForReport(name, phase.String(), func(report *genpinv1.ReplicaReport) bool { return report.Phase == phase })
}

// GetReportCount returns the number of reports that the leader has received.
func (c *Cluster) GetReportCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.leader.reportCount
}

// WaitForMoreReports waits until the leader has received count further reports.
func (c *Cluster) WaitForMoreReports(count int) {
	c.t.Helper()
	target := c.GetReportCount() + count
	c.WaitUntil("further reports arrive", func() bool { return c.GetReportCount() >= target })
}

type fakeCoordinator struct {
	genpinv1.UnimplementedCoordinatorServiceServer
	genpinv1.UnimplementedHostServiceServer
	cluster *Cluster
	name    string
}

// ReportProgress implements CoordinatorService.
func (f *fakeCoordinator) ReportProgress(stream genpinv1.CoordinatorService_ReportProgressServer) error {
	receive := func() (*genpinv1.HostReport, error) {
		report, err := stream.Recv()
		return &genpinv1.HostReport{Identity: report.GetIdentity(), Shards: []*genpinv1.ShardReport{{Report: report}}}, err
	}
	send := func(directive *genpinv1.HostDirective) error {
		for _, entry := range directive.Shards {
			return stream.Send(entry.Directive)
		}
		return nil
	}
	return f.serveProgress(stream.Context(), receive, send)
}

// ReportHostProgress implements HostService.
func (f *fakeCoordinator) ReportHostProgress(stream genpinv1.HostService_ReportHostProgressServer) error {
	return f.serveProgress(stream.Context(), stream.Recv, stream.Send)
}

func (f *fakeCoordinator) serveProgress(ctx context.Context, receive func() (*genpinv1.HostReport, error), send func(*genpinv1.HostDirective) error) error {
	c := f.cluster
	first, err := receive()
	if err != nil {
		return err
	}
	identity := first.GetIdentity()
	spec := c.Config.FindNode(identity.GetNode())
	if spec == nil || identity.Address != spec.Address || identity.Store != c.Store || identity.Shard != 0 {
		c.t.Errorf("the identity of the first report is {%v}, expected that of a replica in the cluster file", identity)
		return apierror.NewInvalidField("identity", identity, "unknown replica")
	}
	c.updateState(func() { c.leader.openCalls[spec.Name]++ })
	go func() {
		defer c.updateState(func() { c.leader.openCalls[spec.Name]-- })
		for report, err := first, error(nil); err == nil; report, err = receive() {
			report.Identity = identity
			f.recordReport(report)
		}
	}()
	heartbeat := time.NewTicker(heartbeatInterval)
	defer heartbeat.Stop()
	for {
		directive, err := f.buildDirective(spec)
		if directive != nil {
			err = send(directive)
		}
		if err != nil {
			return err
		}
		select {
		case <-heartbeat.C:
		case <-ctx.Done():
			return nil
		}
	}
}

func (f *fakeCoordinator) recordReport(host *genpinv1.HostReport) {
	c := f.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.leader.name != f.name {
		return
	}
	for _, entry := range host.Shards {
		report := entry.Report
		if report.DurableGeneration > uint64(len(c.log)) || report.Floor > report.DurableGeneration {
			c.t.Errorf("the report is {%v}, expected floor <= durable generation <= %d", report, len(c.log))
		}
		if open := c.control.OpenGeneration; open != 0 && report.Floor > max(open, c.leader.floor) {
			c.t.Errorf("the report has floor %d, above open generation %d and committed floor %d", report.Floor, open, c.leader.floor)
		}
	}
	c.leader.reports[host.Identity.Node] = host
	c.leader.reportCount++
}

func (f *fakeCoordinator) buildDirective(spec *cluster.Node) (*genpinv1.HostDirective, error) {
	c := f.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.leader.name != f.name {
		if c.leader.isSilent {
			return nil, nil
		}
		return nil, apierror.New(apierror.NotLeader, "%s is not the leader", f.name).With(apierror.KeyLeader, c.leader.name)
	}
	placement := map[uint32]bool{}
	for _, shard := range spec.Shards {
		placement[uint32(shard)] = true
	}
	maps.Copy(placement, c.leader.placements[spec.Name])
	hostDirective := &genpinv1.HostDirective{PlacementVersion: c.leader.placementVersion}
	for shard, isHeld := range placement {
		directive := &genpinv1.ReplicaDirective{
			HistoryId: c.historyID, PublishedGeneration: c.leader.published, Floor: c.leader.floor,
			HeadGeneration: uint64(len(c.log)), VerifiedHeadGeneration: uint64(len(c.log)),
			IsBackupWriter: c.leader.backupWriter == spec.Name,
		}
		for name, report := range c.leader.reports {
			if name != spec.Name {
				directive.Peers = append(directive.Peers, &genpinv1.ReplicaRoute{Node: name, Address: report.Identity.Address, Store: c.Store, Shard: shard})
			}
		}
		hostDirective.Shards = append(hostDirective.Shards, &genpinv1.ShardDirective{Shard: shard, Directive: directive, IsReleased: !isHeld})
	}
	return hostDirective, nil
}
