package storetest

import (
	"fmt"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

type coordinatorState struct {
	name         string
	isSilent     bool
	floor        uint64
	published    uint64
	backupWriter string
	// reports holds each replica's latest report, with its identity.
	reports     map[string]*genpinv1.ReplicaReport
	reportCount int
	openCalls   map[string]int
}

// SetFloor commits a floor.
func (c *Cluster) SetFloor(floor uint64) {
	c.updateState(func() { c.leader.floor, c.leader.published = floor, max(c.leader.published, floor) })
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

// GetReport returns the latest report of the named replica, or nil.
func (c *Cluster) GetReport(name string) *genpinv1.ReplicaReport {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.leader.reports[name]
}

// ForgetReport discards the latest report of the named replica, and returns it. The replica must have stopped.
func (c *Cluster) ForgetReport(name string) *genpinv1.ReplicaReport {
	c.t.Helper()
	var report *genpinv1.ReplicaReport
	c.WaitUntil("the progress call of "+name+" has ended", func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if report = c.leader.reports[name]; c.leader.openCalls[name] > 0 {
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

// WaitForMoreReports waits until the leader has received count further reports.
func (c *Cluster) WaitForMoreReports(count int) {
	c.t.Helper()
	getReportCount := func() int {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.leader.reportCount
	}
	target := getReportCount() + count
	c.WaitUntil("further reports arrive", func() bool { return getReportCount() >= target })
}

type fakeCoordinator struct {
	genpinv1.UnimplementedCoordinatorServiceServer
	cluster *Cluster
	name    string
}

// ReportProgress implements CoordinatorService.
func (f *fakeCoordinator) ReportProgress(stream genpinv1.CoordinatorService_ReportProgressServer) error {
	c := f.cluster
	first, err := stream.Recv()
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
		for report, err := first, error(nil); err == nil; report, err = stream.Recv() {
			report.Identity = identity
			f.recordReport(report)
		}
	}()
	heartbeat := time.NewTicker(heartbeatInterval)
	defer heartbeat.Stop()
	for {
		directive, err := f.buildDirective(spec.Name)
		if directive != nil {
			err = stream.Send(directive)
		}
		if err != nil {
			return err
		}
		select {
		case <-heartbeat.C:
		case <-stream.Context().Done():
			return nil
		}
	}
}

func (f *fakeCoordinator) recordReport(report *genpinv1.ReplicaReport) {
	c := f.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.leader.name != f.name {
		return
	}
	if report.DurableGeneration > uint64(len(c.log)) || report.Floor > report.DurableGeneration {
		c.t.Errorf("the report is {%v}, expected floor <= durable generation <= %d", report, len(c.log))
	}
	if open := c.control.OpenGeneration; open != 0 && report.Floor > max(open, c.leader.floor) {
		c.t.Errorf("the report has floor %d, above open generation %d and committed floor %d", report.Floor, open, c.leader.floor)
	}
	c.leader.reports[report.Identity.Node] = report
	c.leader.reportCount++
}

func (f *fakeCoordinator) buildDirective(replica string) (*genpinv1.ReplicaDirective, error) {
	c := f.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.leader.name != f.name {
		if c.leader.isSilent {
			return nil, nil
		}
		return nil, apierror.New(apierror.NotLeader, "%s is not the leader", f.name).With(apierror.KeyLeader, c.leader.name)
	}
	directive := &genpinv1.ReplicaDirective{
		HistoryId: c.historyID, PublishedGeneration: c.leader.published, Floor: c.leader.floor,
		HeadGeneration: uint64(len(c.log)), IsBackupWriter: c.leader.backupWriter == replica,
	}
	for name, report := range c.leader.reports {
		if name != replica {
			directive.Peers = append(directive.Peers, &genpinv1.ReplicaRoute{Node: name, Address: report.Identity.Address, Store: c.Store})
		}
	}
	return directive, nil
}
