package checker

import (
	"time"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/test/audit/history"
)

// retainedBackfillCount is the documented number of ended backfills of a store whose calls can be retried.
const retainedBackfillCount = 64

// retriableRequest is equal for all attempts of one chunk, or of one kind of EndBackfill.
type retriableRequest struct {
	backfillID
	// sequence is 0 for EndBackfill.
	sequence uint64
	isCancel bool
}

type retriableCall struct {
	call *history.Call
	retriableRequest
}

func (c *checker) indexRetriableCall(call *history.Call, message proto.Message) {
	var request retriableRequest
	switch decoded := decodeMessage(c, call.Request, message).(type) {
	case *genpinv1.BackfillChunk:
		request = retriableRequest{backfillID: backfillID{decoded.Store, decoded.BeginGeneration}, sequence: decoded.Sequence}
	case *genpinv1.EndBackfillRequest:
		request = retriableRequest{backfillID: backfillID{decoded.Store, decoded.BeginGeneration}, isCancel: decoded.Cancel}
	}
	c.retriableCalls = append(c.retriableCalls, retriableCall{call, request})
}

// checkBackfillRetries checks that a backfill has one final state, and that a call which has succeeded is not refused later.
func (c *checker) checkBackfillRetries() {
	finalStates, firstCalls := map[backfillID]backfillState{}, map[backfillID]*history.Call{}
	for _, state := range c.backfillStates {
		id := backfillID{state.Store, state.BeginGeneration}
		if first := firstCalls[id]; first == nil || state.call.Received < first.Received {
			firstCalls[id] = state.call
		}
		if state.EndGeneration == 0 {
			continue
		}
		if final, exists := finalStates[id]; !exists {
			finalStates[id] = state
		} else if !proto.Equal(final.BackfillState, state.BackfillState) {
			c.addViolation(Retries, "%s returned {%v}, but %s returned {%v}", describeCall(state.call), state.BackfillState, describeCall(final.call), final.BackfillState)
		}
	}
	countLaterBackfills := func(id backfillID, before time.Duration) (count int) {
		for other, first := range firstCalls {
			if other.store == id.store && other.beginGeneration > id.beginGeneration && first.Received < before {
				count++
			}
		}
		return count
	}
	successTimes := map[retriableRequest]time.Duration{}
	for _, attempt := range c.retriableCalls {
		if earliest, exists := successTimes[attempt.retriableRequest]; attempt.call.Error == nil && (!exists || attempt.call.Received < earliest) {
			successTimes[attempt.retriableRequest] = attempt.call.Received
		}
	}
	for _, attempt := range c.retriableCalls {
		call := attempt.call
		successTime, hasSucceeded := successTimes[attempt.retriableRequest]
		if !hasSucceeded || successTime >= call.Sent || call.Error != nil && call.Error.Reason != "BACKFILL_ENDED" {
			continue
		}
		if countLaterBackfills(attempt.backfillID, call.Sent) > 0 {
			c.countCheck(Retries)
		}
		if call.Error != nil && countLaterBackfills(attempt.backfillID, call.Received) < retainedBackfillCount {
			c.addViolation(Retries, "%s failed with %v, although the same request had succeeded at %v", describeCall(call), call.Error, successTime)
		}
	}
}
