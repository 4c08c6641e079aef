package checker

import (
	"fmt"
	"strings"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/test/audit/history"
)

// clockRateTolerance is the relative difference between the rates of two machines' monotonic clocks that the
// staleness check allows: each may be slewed by 500 ppm.
const clockRateTolerance = 0.001

// read is one GetContext call. It keeps only the response's metadata, because the responses of a long history
// do not fit in memory once they are decoded.
type read struct {
	call    *history.Call
	request *genpinv1.GetContextRequest
	// metadata is nil if the call failed.
	metadata *genpinv1.GetContextResponse
	// sessionGeneration and pinnedGeneration are 0 if the request has no such token.
	sessionGeneration, pinnedGeneration uint64
	// firstStepIndex is the number of steps on earlier pages.
	firstStepIndex int
}

type pagePosition struct {
	generation uint64
	stepIndex  int
}

func formatPageKey(walk *genpinv1.WalkQuery, token string) string {
	return fmt.Sprintf("%q %q %q %d", token, walk.StartNodeId, walk.EdgeTypes, walk.ReverseHops)
}

func (c *checker) indexRead(call *history.Call) error {
	request := decodeMessage(c, call.Request, &genpinv1.GetContextRequest{})
	r := &read{call: call, request: request, sessionGeneration: c.sessionGenerations[request.SessionToken], pinnedGeneration: c.leaseGenerations[request.LeaseToken]}
	pageToken := request.Walk.GetPageToken()
	if pageToken != "" {
		position := c.pagePositions[formatPageKey(request.Walk, pageToken)]
		r.pinnedGeneration, r.firstStepIndex = position.generation, position.stepIndex
	}
	if request.SessionToken != "" && r.sessionGeneration == 0 || request.LeaseToken+pageToken != "" && r.pinnedGeneration == 0 {
		return fmt.Errorf("no earlier response has the token of request {%v}", request)
	}
	c.reads = append(c.reads, r)
	if call.Error != nil {
		return nil
	}
	response := decodeMessage(c, call.Response, &genpinv1.GetContextResponse{})
	generation := response.Generation
	r.metadata = &genpinv1.GetContextResponse{Generation: generation, Staleness: response.Staleness, LeaseDuration: response.LeaseDuration}
	c.addPublication(call, generation)
	if generation == 0 || response.SessionToken == "" {
		c.addViolation(Snapshot, "%s returned generation %d and session_token %q", describeCall(call), generation, response.SessionToken)
	} else {
		c.sessionGenerations[response.SessionToken] = generation
	}
	c.sources.indexTokens(request, response)
	if response.LeaseToken != "" {
		c.leaseGenerations[response.LeaseToken] = generation
	}
	if response.LeaseDuration != nil {
		c.leaseExpiries[generation] = max(c.leaseExpiries[generation], call.Sent+response.LeaseDuration.AsDuration())
	}
	if token := response.Walk.GetNextPageToken(); token != "" && request.Walk != nil {
		c.pagePositions[formatPageKey(request.Walk, token)] = pagePosition{generation, r.firstStepIndex + len(response.Walk.Steps)}
	}
	for _, group := range response.Features {
		c.observeMarker(request.Features.GetEntityId(), group.WrittenGeneration)
	}
	c.observeMarker(response.Walk.GetStart().GetId(), response.Walk.GetStart().GetWrittenGeneration())
	for _, step := range response.Walk.GetSteps() {
		c.observeMarker(step.Target.GetId(), step.Target.GetWrittenGeneration())
	}
	for _, document := range response.Documents {
		c.observeMarker(document.Id, document.WrittenGeneration)
	}
	return nil
}

func (c *checker) indexAnnouncement(call *history.Call) {
	generation := decodeMessage(c, call.Response, &genpinv1.WatchGenerationsResponse{}).Generation
	stream := fmt.Sprint(call.Node, " ", call.Sent)
	c.countCheck(Monotonic)
	if previous := c.watchedGenerations[stream]; generation <= previous {
		c.addViolation(Monotonic, "%s announced generation %d after %d", describeCall(call), generation, previous)
	}
	c.watchedGenerations[stream] = generation
	c.addPublication(call, generation)
}

func (c *checker) addPublication(call *history.Call, generation uint64) {
	c.publications.addPoint(call.Received, generation)
	c.publishedGenerations[generation] = true
}

// checkGenerations checks which generation each read was given, or why it was given none.
func (c *checker) checkGenerations(applied []*write) {
	var acknowledgedGenerations, sourceGenerations timeline
	for _, w := range applied {
		if commitTime, isFromSource := c.sourceCommitTimes[w.marker]; isFromSource {
			sourceGenerations.addPoint(commitTime, w.generation)
		}
		if w.receipt != nil || w.isAcknowledgedChunk() {
			acknowledgedGenerations.addPoint(w.acknowledged, w.generation)
		}
	}
	for _, r := range c.reads {
		if c.header.IsInitialLoad {
			c.checkOpening(r)
		}
		if r.pinnedGeneration != 0 {
			c.checkLease(r)
		}
		if r.metadata == nil {
			c.checkStoreError(r)
			continue
		}
		if r.pinnedGeneration == 0 {
			c.checkSelection(r)
		}
		if r.metadata.Staleness == nil {
			continue
		}
		c.countCheck(Staleness)
		c.checkStaleness(r, Staleness, &acknowledgedGenerations, "an acknowledged event")
		if c.checkStaleness(r, SourceLag, &sourceGenerations, "a commit of a source") {
			c.countCheck(SourceLag)
		}
	}
}

// checkStaleness compares a read's staleness with the age of the oldest point above its generation. It reports
// whether that point precedes the read.
func (c *checker) checkStaleness(r *read, promise Promise, generations *timeline, pointDescription string) bool {
	staleness := r.metadata.Staleness.AsDuration()
	superseded, isSuperseded := generations.findFirstAbove(r.metadata.Generation)
	if isSuperseded && float64(r.call.Sent-superseded)*(1-clockRateTolerance) > float64(staleness) {
		c.addViolation(promise, "%s reported staleness %v for generation %d, which has lacked %s since %v",
			describeCall(r.call), staleness, r.metadata.Generation, pointDescription, superseded)
	}
	return isSuperseded && superseded < r.call.Sent
}

func (c *checker) checkOpening(r *read) {
	c.countCheck(InitialLoad)
	if r.metadata != nil && r.metadata.Generation < c.openGeneration {
		c.addViolation(InitialLoad, "%s returned generation %d, but the cluster opened at %d", describeCall(r.call), r.metadata.Generation, c.openGeneration)
	}
	if r.metadata == nil && r.call.Error.Reason == "CLUSTER_CLOSED" && c.publications.getMaximumBefore(r.call.Sent) > 0 {
		c.addViolation(InitialLoad, "%s failed with %v after a generation was published", describeCall(r.call), r.call.Error)
	}
}

func (c *checker) checkSelection(r *read) {
	generation, published := r.metadata.Generation, c.publications.getMaximumBefore(r.call.Sent)
	c.countCheck(Monotonic)
	if generation < r.sessionGeneration {
		c.addViolation(Monotonic, "%s returned generation %d for a session at %d", describeCall(r.call), generation, r.sessionGeneration)
	}
	if bound := r.request.MaxStaleness; bound != nil {
		c.countCheck(NoFallback)
		if generation < published {
			c.Coverage["max_staleness reads of an older generation"]++
		}
		if r.metadata.Staleness == nil || r.metadata.Staleness.AsDuration() > bound.AsDuration() {
			c.addViolation(NoFallback, "%s returned staleness {%v} for max_staleness %v", describeCall(r.call), r.metadata.Staleness, bound.AsDuration())
		}
		return
	}
	if generation < published {
		for _, promise := range []Promise{Monotonic, NoFallback} {
			c.addViolation(promise, "%s returned generation %d, although %d was published before", describeCall(r.call), generation, published)
		}
	}
	// Only a slow read may have a shorter lease.
	if duration := r.metadata.LeaseDuration.AsDuration(); duration+r.call.Received-r.call.Sent < c.header.LeaseTTL {
		c.addViolation(Leases, "%s granted a lease of %v instead of %v", describeCall(r.call), duration, c.header.LeaseTTL)
	}
}

func (c *checker) checkLease(r *read) {
	remaining := c.leaseExpiries[r.pinnedGeneration] - r.call.Received
	switch {
	case r.metadata != nil && r.metadata.Generation != r.pinnedGeneration:
		c.addViolation(Leases, "%s returned generation %d for a lease on %d", describeCall(r.call), r.metadata.Generation, r.pinnedGeneration)
	case r.metadata != nil && remaining <= 0:
		c.Coverage["reads after the lease"]++
	case r.metadata != nil:
		c.countCheck(Leases)
		if remaining < c.header.LeaseTTL/10 {
			c.Coverage["reads in the last tenth of the lease"]++
		}
	case remaining > 0 && (r.call.Error.Reason == "LEASE_EXPIRED" || r.call.Error.Reason == "GENERATION_NOT_PUBLISHED"):
		c.addViolation(Leases, "%s failed with %v while the lease on generation %d had %v left",
			describeCall(r.call), r.call.Error, r.pinnedGeneration, remaining.Round(time.Millisecond))
	}
}

func (c *checker) checkStoreError(r *read) {
	failure := r.call.Error
	if !strings.HasPrefix(failure.Reason, "STORE_") {
		return
	}
	c.countCheck(NoFallback)
	isNeeded := map[string]bool{"feature": r.request.Features != nil, "graph": r.request.Walk != nil, "document": r.request.Documents != nil}
	if hasKeyReference(r.request.Features) || r.request.Documents.GetOwner().GetKey() != nil {
		isNeeded["graph"] = true // It holds the unique keys.
	}
	if !isNeeded[failure.Metadata["store"]] || failure.Metadata["shard"] == "" {
		c.addViolation(NoFallback, "%s failed with %v, but its metadata %v names no shard of a store that it reads", describeCall(r.call), failure, failure.Metadata)
	}
}
