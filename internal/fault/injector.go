// Package fault injects disk, network, clock and process faults into one node, and emulates its links to other sites.
//
// A nil *Injector is the disabled state: its hooks return at once and its wrappers return their argument.
// Every wait caused by a fault ends when the fault is lifted, and Close lifts every fault permanently.
package fault

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/bilmora/genpin/internal/fault/faultpb"
)

// applyBurst is how much unused apply time may be saved up, so that timer overshoot does not lower the rate.
const applyBurst = 10 * time.Millisecond

// Injector holds the active faults of a node and implements FaultService.
type Injector struct {
	faultpb.UnimplementedFaultServiceServer
	process Process
	// site and links, which is by the other site, are set by EmulateLinks.
	site  string
	links map[string]*link

	mutex sync.Mutex
	// changed is closed and replaced whenever settings changes.
	changed     chan struct{}
	settings    settings
	isClosed    bool
	reachCounts map[string]uint64
	// appliedUntil is when the mutations admitted so far are paid for at the apply rate.
	appliedUntil time.Time
}

type settings struct {
	isDiskFull       bool
	isDiskNearlyFull bool
	isSyncStalled    bool
	sendDelay        time.Duration
	// silenceTime silences the connections of clients that were accepted before it.
	silenceTime      time.Time
	blockedSenders   []string
	blockedReceivers []string
	slowSite         *faultpb.SlowSite
	wallClockOffset  time.Duration
	applyRate        float64
	failpoints       map[string]*failpoint
}

// NewInjector returns an enabled Injector with no active fault. Its failpoints act on process.
func NewInjector(process Process) *Injector {
	return &Injector{process: process, changed: make(chan struct{}), reachCounts: map[string]uint64{}}
}

// SetFaults implements FaultService. In-process tests call it directly.
func (i *Injector) SetFaults(_ context.Context, request *faultpb.SetFaultsRequest) (*faultpb.SetFaultsResponse, error) {
	if rate := request.GetApplyRate(); rate < 0 || math.IsNaN(rate) {
		return nil, status.Errorf(codes.InvalidArgument, "apply_rate %v must not be negative", rate)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.isClosed {
		return nil, status.Error(codes.Unavailable, "the node is stopping")
	}
	i.settings.update(request)
	i.notifyLocked()
	response := &faultpb.SetFaultsResponse{ReachCounts: maps.Clone(i.reachCounts)}
	for name, point := range i.settings.failpoints {
		if point.isPaused {
			response.PausedFailpoints = append(response.PausedFailpoints, name)
		}
	}
	slices.Sort(response.PausedFailpoints)
	return response, nil
}

func (s *settings) update(request *faultpb.SetFaultsRequest) {
	if request.ClearAll {
		*s = settings{}
	}
	if request.DiskFull != nil {
		s.isDiskFull = *request.DiskFull
	}
	if request.DiskNearlyFull != nil {
		s.isDiskNearlyFull = *request.DiskNearlyFull
	}
	if request.SendDelay != nil {
		s.sendDelay = request.SendDelay.AsDuration()
	}
	if request.SilenceClientConnections {
		s.silenceTime = time.Now()
	}
	if request.SyncStalled != nil {
		s.isSyncStalled = *request.SyncStalled
	}
	if request.Partition != nil {
		s.blockedSenders, s.blockedReceivers = request.Partition.BlockedSenders, request.Partition.BlockedReceivers
	}
	if request.SlowSite != nil {
		s.slowSite = request.SlowSite
	}
	if request.WallClockOffset != nil {
		s.wallClockOffset = request.WallClockOffset.AsDuration()
	}
	if request.ApplyRate != nil {
		s.applyRate = *request.ApplyRate
	}
	if s.failpoints == nil {
		s.failpoints = map[string]*failpoint{}
	}
	for _, point := range request.Failpoints {
		delete(s.failpoints, point.Name)
		if point.Action != faultpb.FailpointAction_FAILPOINT_ACTION_UNSPECIFIED {
			s.failpoints[point.Name] = &failpoint{action: point.Action, skipCount: point.SkipCount}
		}
	}
}

// Close lifts every fault and refuses new ones, so that the node can stop.
func (i *Injector) Close() {
	if i == nil {
		return
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.settings, i.isClosed = settings{}, true
	i.notifyLocked()
}

func (i *Injector) notifyLocked() {
	close(i.changed)
	i.changed = make(chan struct{})
}

// check evaluates condition under the mutex. The channel is closed at the next change of settings.
func (i *Injector) check(condition func(*settings) bool) (bool, <-chan struct{}) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return condition(&i.settings), i.changed
}

// waitWhile blocks while condition holds. It returns false if cancel is closed first.
func (i *Injector) waitWhile(cancel <-chan struct{}, condition func(*settings) bool) bool {
	for {
		holds, changed := i.check(condition)
		if !holds {
			return true
		}
		select {
		case <-changed:
		case <-cancel:
			return false
		}
	}
}

// GetWallTime returns the node's wall clock, without a monotonic reading.
func (i *Injector) GetWallTime() time.Time {
	now := time.Now().Round(0)
	if i == nil {
		return now
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return now.Add(i.settings.wallClockOffset)
}

// WaitToApply blocks for as long as applying mutationCount mutations takes at the injected apply rate.
// It returns early if the rate changes, and fails only if ctx ends.
func (i *Injector) WaitToApply(ctx context.Context, mutationCount int) error {
	if i == nil {
		return nil
	}
	i.mutex.Lock()
	rate := i.settings.applyRate
	if earliest := time.Now().Add(-applyBurst); rate == 0 || i.appliedUntil.Before(earliest) {
		i.appliedUntil = earliest
	}
	if rate > 0 {
		i.appliedUntil = i.appliedUntil.Add(time.Duration(float64(mutationCount) / rate * float64(time.Second)))
	}
	delay := time.Until(i.appliedUntil)
	i.mutex.Unlock()
	if delay <= 0 {
		return nil
	}
	waitContext, cancel := context.WithTimeout(ctx, delay)
	defer cancel()
	if i.waitWhile(waitContext.Done(), func(s *settings) bool { return s.applyRate == rate }) {
		i.mutex.Lock()
		i.appliedUntil = time.Now()
		i.mutex.Unlock()
	}
	return ctx.Err()
}
