package coordinator

import (
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/wait"
)

const reportTimeout = time.Second

// hostService implements HostService.
type hostService struct {
	genpinv1.UnimplementedHostServiceServer
	relay *progressRelay
}

// progressStream is the coordinator's end of a progress call.
type progressStream interface {
	Recv() (*genpinv1.HostReport, error)
	Send(*genpinv1.HostDirective) error
}

func (s hostService) ReportHostProgress(stream genpinv1.HostService_ReportHostProgressServer) error {
	if c := s.relay.coordinator; c.node.Spec.Site == "" {
		return c.serveProgress(stream, true)
	}
	return s.relay.serveHost(stream.Context(), stream)
}

// ReportProgress treats the replica as a host that holds one shard, and cannot be told to hold others.
func (c *coordinator) ReportProgress(stream genpinv1.CoordinatorService_ReportProgressServer) error {
	return c.serveProgress(&replicaStream{stream: stream}, false)
}

// replicaStream presents a ReportProgress call as a progressStream.
type replicaStream struct {
	stream genpinv1.CoordinatorService_ReportProgressServer
	// shard is set by the first Recv.
	shard *uint32
}

func (s *replicaStream) Recv() (*genpinv1.HostReport, error) {
	report, err := s.stream.Recv()
	if err != nil {
		return nil, err
	}
	converted := &genpinv1.HostReport{}
	if s.shard == nil {
		s.shard = new(report.Identity.GetShard())
		converted.Identity = report.Identity
		converted.ConfiguredShards = []uint32{*s.shard}
	}
	converted.Shards = []*genpinv1.ShardReport{{Shard: *s.shard, Report: report}}
	return converted, nil
}

func (s *replicaStream) Send(directive *genpinv1.HostDirective) error {
	return s.stream.Send(directive.Shards[0].Directive)
}

func (c *coordinator) serveProgress(stream progressStream, isMovable bool) error {
	l := c.leadership.Load()
	if l == nil {
		return c.newNotLeaderError()
	}
	report, err := stream.Recv()
	if err != nil {
		return err
	}
	// A store adapter may not know of sites.
	if spec := c.node.Config.FindNode(report.Identity.GetNode()); spec != nil && report.Identity.Site == "" {
		report.Identity.Site = spec.Site
	}
	var reporter *host
	c.updateProgress(l, func(now time.Duration) { reporter, err = l.publisher.connectHost(report, isMovable, now) })
	if err != nil {
		return err
	}
	defer c.updateProgress(l, func(now time.Duration) { l.publisher.disconnectHost(reporter, now) })
	wait.Notify(l.hostConnected)

	received := make(chan error, 1)
	go func() {
		for {
			report, err := stream.Recv()
			if err == nil {
				c.updateProgress(l, func(now time.Duration) { err = l.publisher.recordHostReport(reporter, report, now) })
			}
			if err != nil {
				received <- err
				return
			}
		}
	}()
	for {
		c.mutex.Lock()
		now := c.getTime()
		directive := l.publisher.describeHostDirective(reporter, now)
		isCurrent := reporter.isConnected && now-reporter.reportTime < reportTimeout
		c.mutex.Unlock()
		if !isCurrent {
			return apierror.New(apierror.CoordinatorUnavailable, "the call of %s was replaced, or silent for %v", reporter.identity.Node, reportTimeout)
		}
		if err := stream.Send(directive); err != nil {
			return err
		}
		select {
		case <-wait.AfterAligned(heartbeatInterval):
		case err := <-received:
			return err
		case <-l.done:
			return c.newNotLeaderError()
		}
	}
}
