// Package checker checks a history against the promises of docs/guarantees.md. It is written from the API's
// documentation and imports nothing of genpin but the generated messages.
//
// It first binds every write to a generation, from its receipts and its marker, and checks that order against real
// time. It then replays the writes into a plain model, and compares every response with the model at the generation
// that the response names. Tokens stay opaque: each means what the response that carried it said.
package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/test/audit/history"
)

type checker struct {
	*Report
	header history.Header
	// decodeError is the first message that could not be decoded.
	decodeError error
	// wrongDisks holds the times in which an outbox set had only wrong disks.
	wrongDisks []interval

	writes  map[string]*write
	reads   []*read
	streams map[string][]streamState
	// stagedWrites holds the staged transactions, and spans the generations that the applied ones can have written.
	stagedWrites map[stagingKey]*write
	spans        spanList
	// sourceCommitTimes holds, by marker, when a followed source committed a transaction.
	sourceCommitTimes map[string]time.Duration
	sources           sourceIndex
	// checkpointRequests holds each stream's attempts of requests without transactions.
	checkpointRequests map[string][]checkpointRequest
	// backfillStates holds the responses of the three backfill methods.
	backfillStates []backfillState
	// retriableCalls holds every call of StageBackfillChunk and EndBackfill.
	retriableCalls []retriableCall
	// markerGenerations holds each written_generation that was observed for a marker.
	markerGenerations map[string][]uint64

	sessionGenerations, leaseGenerations map[string]uint64
	pagePositions                        map[string]pagePosition
	// leaseExpiries holds the latest expiry that any response granted for a generation.
	leaseExpiries map[uint64]time.Duration
	// openGeneration is 0 until OpenCluster has succeeded.
	openGeneration uint64
	// publications and publishedGenerations hold every generation that a gateway revealed.
	publications         timeline
	publishedGenerations map[uint64]bool
	// watchedGenerations holds the last generation of each WatchGenerations stream.
	watchedGenerations map[string]uint64
}

// Check checks a history. It returns an error only if the history is malformed.
func Check(recorded *history.History) (*Report, error) {
	c := &checker{
		Report: newReport(recorded.Header.Seed), header: recorded.Header,
		writes: map[string]*write{}, streams: map[string][]streamState{}, markerGenerations: map[string][]uint64{},
		sessionGenerations: map[string]uint64{}, leaseGenerations: map[string]uint64{}, pagePositions: map[string]pagePosition{},
		leaseExpiries: map[uint64]time.Duration{}, watchedGenerations: map[string]uint64{}, checkpointRequests: map[string][]checkpointRequest{},
		stagedWrites: map[stagingKey]*write{}, sourceCommitTimes: map[string]time.Duration{}, publishedGenerations: map[uint64]bool{},
		sources: newSourceIndex(),
	}
	for _, fault := range recorded.Faults {
		c.FaultCounts[fault.Kind]++
	}
	c.wrongDisks = listWrongDiskIntervals(recorded.Faults)
	for _, call := range recorded.Calls {
		if err := cmp.Or(c.indexCall(call), c.decodeError); err != nil {
			return nil, fmt.Errorf("%s: %w", describeCall(call), err)
		}
	}
	c.countCheck(Recovery)
	for _, failure := range recorded.Failures {
		c.addViolation(Recovery, "%s", failure)
	}
	if !recorded.IsComplete {
		c.addViolation(Recovery, "the final scan is incomplete, so the contents of the responses were not checked")
	}
	applied := c.resolveWrites(recorded.IsComplete)
	c.checkGenerations(applied)
	c.checkSourceBounds(applied)
	c.checkStagedWrites()
	c.checkBackfillRetries()
	c.checkIncompleteErrors()
	if recorded.IsComplete {
		c.checkCausality(applied)
		c.checkStreams(applied)
		c.checkBackfills(applied)
		c.checkContents(applied)
	}
	if recorded.IsComplete && recorded.RestoredGeneration != 0 {
		c.checkRestore(recorded.RestoredCalls, recorded.RestoredGeneration, applied)
	}
	return c.Report, c.decodeError
}

func (c *checker) indexCall(call *history.Call) error {
	if call.Error != nil {
		c.checkError(call)
	}
	c.indexSourceCall(call)
	switch call.Method {
	case history.Append:
		return c.indexAppend(call)
	case history.StageBackfillChunk:
		c.indexBackfillState(call)
		c.indexRetriableCall(call, &genpinv1.BackfillChunk{})
		return c.indexChunk(call)
	case history.EndBackfill:
		c.indexBackfillState(call)
		c.indexRetriableCall(call, &genpinv1.EndBackfillRequest{})
	case history.BeginBackfill:
		c.indexBackfillState(call)
	case history.OpenStream, history.GetStream:
		if call.Error == nil {
			state := decodeMessage(c, call.Response, &genpinv1.StreamState{})
			if len(state.ResumePosition) > 0 {
				c.Coverage["resumed staged transactions"]++
			}
			c.streams[state.Stream] = append(c.streams[state.Stream], streamState{call, state})
		}
	case history.OpenCluster:
		if call.Error == nil {
			c.openGeneration = decodeMessage(c, call.Response, &genpinv1.OpenClusterResponse{}).Generation
		}
	case history.SourceCommit:
		c.sourceCommitTimes[findMarker(decodeMessage(c, call.Request, &genpinv1.Transaction{}).Events)] = call.Received
	case history.Probe:
		c.countCheck(Isolation)
		if call.Error != nil {
			c.addViolation(Isolation, "%s failed with %v", describeCall(call), call.Error)
		}
		return c.indexRead(call)
	case history.GetContext:
		return c.indexRead(call)
	case history.WatchGenerations:
		c.indexAnnouncement(call)
	}
	return nil
}

func decodeMessage[M proto.Message](c *checker, encoded []byte, message M) M {
	c.decodeError = cmp.Or(c.decodeError, proto.Unmarshal(encoded, message))
	return message
}

func describeCall(call *history.Call) string {
	return fmt.Sprintf("%s on %s from %v to %v", call.Method, call.Node, call.Sent, call.Received)
}

// reasonCodes holds the documented reasons that a well-formed call can meet within the fault model.
var reasonCodes = map[string]codes.Code{
	"OVERLOADED": codes.ResourceExhausted, "DISK_FULL": codes.ResourceExhausted,
	"LEASE_EXPIRED": codes.FailedPrecondition, "GENERATION_NOT_PUBLISHED": codes.FailedPrecondition,
	"STALENESS_EXCEEDED": codes.FailedPrecondition, "SEQUENCE_GAP": codes.FailedPrecondition,
	"SOURCE_LAGGING": codes.FailedPrecondition,
	"STREAM_BEHIND":  codes.FailedPrecondition, "BACKFILL_ENDED": codes.FailedPrecondition,
	"STORE_LAGGING": codes.Unavailable, "STORE_UNAVAILABLE": codes.Unavailable, "COORDINATOR_UNAVAILABLE": codes.Unavailable,
	"OUTBOX_UNAVAILABLE": codes.Unavailable, "NOT_LEADER": codes.Unavailable, "STREAM_FENCED": codes.Aborted,
}

func (c *checker) checkError(call *history.Call) {
	failure := call.Error
	c.countCheck(Errors)
	c.ErrorCounts[fmt.Sprint(call.Method, " ", cmp.Or(failure.Reason, failure.Code.String()))]++
	isDocumented := reasonCodes[failure.Reason] == failure.Code
	switch failure.Reason {
	case "":
		isDocumented = slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.Canceled}, failure.Code)
	case "CLUSTER_CLOSED":
		isDocumented = failure.Code == codes.FailedPrecondition && c.header.IsInitialLoad
	case "HISTORY_MISMATCH":
		isDocumented = failure.Code == codes.DataLoss && c.mayMeetHalt(call)
	case reverseEdgesIncomplete:
		isDocumented = failure.Code == codes.FailedPrecondition && call.Method == history.GetContext
	case "BACKFILL_CONFLICT":
		// The recorder's backfills of a store never overlap.
		isDocumented = failure.Code == codes.AlreadyExists && strings.Contains(failure.Message, `open backfill "reverse-edges-`)
	case "STREAM_NOT_FOUND":
		isDocumented = failure.Code == codes.NotFound && call.Method == history.DeleteStream
	case "INVALID_ARGUMENT":
		// The recorder's only invalid input.
		isDocumented = failure.Code == codes.InvalidArgument && failure.Metadata["field"] != "" && failure.Metadata["value"] == "unknown_group"
	}
	if !isDocumented {
		c.addViolation(Errors, "%s failed with %v %v", describeCall(call), failure, failure.Metadata)
	}
}

// timeline finds the highest value that was known before a time.
type timeline struct {
	points   []point
	isSorted bool
}

type point struct {
	time  time.Duration
	value uint64
}

func (t *timeline) addPoint(time time.Duration, value uint64) {
	t.points, t.isSorted = append(t.points, point{time, value}), false
}

// sortPoints orders the points by time and replaces each value with the highest so far.
func (t *timeline) sortPoints() {
	if t.isSorted {
		return
	}
	slices.SortFunc(t.points, func(a, b point) int { return cmp.Compare(a.time, b.time) })
	for index := 1; index < len(t.points); index++ {
		t.points[index].value = max(t.points[index].value, t.points[index-1].value)
	}
	t.isSorted = true
}

// getMaximumBefore returns the highest value of the points before time, or 0.
func (t *timeline) getMaximumBefore(time time.Duration) uint64 {
	t.sortPoints()
	if count := sort.Search(len(t.points), func(index int) bool { return t.points[index].time >= time }); count > 0 {
		return t.points[count-1].value
	}
	return 0
}

// findFirstAbove returns the earliest time of a point with a value above value.
func (t *timeline) findFirstAbove(value uint64) (time.Duration, bool) {
	t.sortPoints()
	if index := sort.Search(len(t.points), func(index int) bool { return t.points[index].value > value }); index < len(t.points) {
		return t.points[index].time, true
	}
	return 0, false
}
