package checker

import (
	"bytes"
	"cmp"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/test/audit/history"
)

// checkRestore checks the calls of a cluster that was restored to generation of the recorded one.
func (c *checker) checkRestore(calls []*history.Call, generation uint64, applied []*write) {
	restored := slices.DeleteFunc(slices.Clone(applied), func(w *write) bool { return w.generation > generation })
	c.Coverage["writes after the restored generation"] = len(applied) - len(restored)
	state := newModel(c.header.Metric)
	for _, w := range restored {
		state.applyWrite(w)
	}
	streams := groupByStream(restored)
	contents := &checker{Report: newReport(c.Seed), header: c.header, spans: c.spans}
	for _, call := range calls {
		if call.Error != nil {
			continue
		}
		c.countCheck(Restore)
		switch call.Method {
		case history.GetContext:
			request := decodeMessage(c, call.Request, &genpinv1.GetContextRequest{})
			if request.SessionToken+request.LeaseToken != "" {
				c.addViolation(Restore, "%s accepted a token of the lost cluster", describeCall(call))
			}
			contents.compareResponse(state, &read{call: call, request: request})
		case history.GetStream:
			stream := decodeMessage(c, call.Response, &genpinv1.StreamState{})
			c.checkRestoredStream(stream, streams[stream.Stream])
		case history.Append:
			c.addViolation(Restore, "%s accepted an epoch of the lost cluster", describeCall(call))
		}
	}
	differences := contents.Results[Snapshot]
	c.mergeReport(&Report{Results: map[Promise]*Result{Restore: {ViolationCount: differences.ViolationCount, Examples: differences.Examples}}})
	c.decodeError = cmp.Or(c.decodeError, contents.decodeError)
}

// checkRestoredStream accepts a later checkpoint than that of the last write only from a request without transactions,
// whose checkpoint the recorder derives from it.
func (c *checker) checkRestoredStream(state *genpinv1.StreamState, writes []*write) {
	last := &write{}
	if len(writes) > 0 {
		last = writes[len(writes)-1]
	}
	if state.NextSequence != last.sequence+1 || !bytes.HasPrefix(state.SourceCheckpoint, last.checkpoint) || state.StagedPartCount != 0 {
		c.addViolation(Restore, "the restored stream is {%v}, but its last restored write has sequence %d and checkpoint %q", state, last.sequence, last.checkpoint)
	}
}
