package fault

import (
	"github.com/bilmora/genpin/internal/fault/faultpb"
)

type failpoint struct {
	action    faultpb.FailpointAction
	skipCount uint32
	isPaused  bool
}

// Reach marks a named point in the code, at which FaultService can crash or stop the process or pause the goroutine.
// With fault injection disabled it inlines to one nil check.
func (i *Injector) Reach(name string) {
	if i != nil {
		i.reach(name)
	}
}

func (i *Injector) reach(name string) {
	point := i.triggerFailpoint(name)
	if point == nil {
		return
	}
	switch point.action {
	case faultpb.FailpointAction_FAILPOINT_ACTION_CRASH:
		i.process.Crash()
	case faultpb.FailpointAction_FAILPOINT_ACTION_STOP_PROCESS:
		i.process.Suspend()
	default:
		i.waitWhile(nil, func(s *settings) bool { return s.failpoints[name] == point })
	}
}

// triggerFailpoint counts one pass and returns the failpoint if its action must run.
func (i *Injector) triggerFailpoint(name string) *failpoint {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.reachCounts[name]++
	point := i.settings.failpoints[name]
	if point == nil {
		return nil
	}
	if point.skipCount > 0 {
		point.skipCount--
		return nil
	}
	if point.action == faultpb.FailpointAction_FAILPOINT_ACTION_STOP_PROCESS {
		delete(i.settings.failpoints, name)
	}
	point.isPaused = true
	return point
}
