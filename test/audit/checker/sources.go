package checker

import (
	"cmp"
	"sort"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/test/audit/history"
)

// defaultMaxSourceLag is the documented default.
const defaultMaxSourceLag = 5 * time.Second

// followedStream is a stream that was opened with follows_source. The recorder's streams write all data.
type followedStream struct {
	maxLag time.Duration
	// deletionTime is when the first DeleteStream call was sent, or 0.
	deletionTime time.Duration
	// reports holds the acknowledged appends with a source_marker.
	reports []markerReport
}

// markerReport says that generation, and every later one, has a stream's source up to marker.
type markerReport struct{ generation, marker uint64 }

// sourceIndex holds the calls that concern followed streams.
type sourceIndex struct {
	streams map[string]*followedStream
	// tokenBounds holds, for each lease and page token, the highest max_staleness of a read that led to it.
	tokenBounds map[string]time.Duration
	// markerTimes holds, for each source marker, when the first call that returned it was sent.
	markerTimes map[uint64]time.Duration
}

func newSourceIndex() sourceIndex {
	return sourceIndex{streams: map[string]*followedStream{}, tokenBounds: map[string]time.Duration{}, markerTimes: map[uint64]time.Duration{}}
}

func (c *checker) indexSourceCall(call *history.Call) {
	switch call.Method {
	case history.OpenStream:
		request := decodeMessage(c, call.Request, &genpinv1.OpenStreamRequest{})
		if request.FollowsSource && c.sources.streams[request.Stream] == nil {
			c.sources.streams[request.Stream] = &followedStream{
				maxLag: cmp.Or(request.MaxSourceLag.AsDuration(), defaultMaxSourceLag),
			}
		}
	case history.CreateSourceMarker:
		if call.Error == nil {
			marker := decodeMessage(c, call.Response, &genpinv1.CreateSourceMarkerResponse{}).Marker
			c.sources.markerTimes[marker] = min(cmp.Or(c.sources.markerTimes[marker], call.Sent), call.Sent)
		}
	case history.Append:
		request := decodeMessage(c, call.Request, &genpinv1.AppendRequest{})
		if stream := c.sources.streams[request.Stream]; stream != nil && request.SourceMarker != 0 && call.Error == nil {
			generation := decodeMessage(c, call.Response, &genpinv1.AppendResponse{}).Generation
			stream.reports = append(stream.reports, markerReport{generation, request.SourceMarker})
		}
	case history.DeleteStream:
		request := decodeMessage(c, call.Request, &genpinv1.DeleteStreamRequest{})
		if stream := c.sources.streams[request.Stream]; stream != nil {
			stream.deletionTime = cmp.Or(stream.deletionTime, call.Sent)
		}
	}
}

// getCallerBound returns the max_staleness of request, or that of the read that got its lease, or 0.
func (s *sourceIndex) getCallerBound(request *genpinv1.GetContextRequest) time.Duration {
	return max(
		request.MaxStaleness.AsDuration(),
		s.tokenBounds[request.LeaseToken],
		s.tokenBounds[request.Walk.GetPageToken()],
	)
}

func (s *sourceIndex) indexTokens(request *genpinv1.GetContextRequest, response *genpinv1.GetContextResponse) {
	bound := s.getCallerBound(request)
	for _, token := range []string{response.LeaseToken, response.Walk.GetNextPageToken()} {
		if token != "" && bound > s.tokenBounds[token] {
			s.tokenBounds[token] = bound
		}
	}
}

// checkSourceBounds checks that no answer pairs a write with a state of a source that is older by more than the caller
// has allowed, and that SOURCE_LAGGING names a followed stream that lags.
func (c *checker) checkSourceBounds(applied []*write) {
	var lastSubmissions []*write
	var sourceWrites []*write
	for _, w := range applied {
		if count := len(lastSubmissions); count == 0 || w.submitted > lastSubmissions[count-1].submitted {
			lastSubmissions = append(lastSubmissions, w)
		}
		if _, isFromSource := c.sourceCommitTimes[w.marker]; isFromSource && c.sources.streams[w.stream] != nil {
			sourceWrites = append(sourceWrites, w)
		}
	}
	for _, r := range c.reads {
		if r.metadata == nil {
			c.checkSourceError(r)
			continue
		}
		heldCount := countUpTo(lastSubmissions, r.metadata.Generation)
		missingIndex := countUpTo(sourceWrites, r.metadata.Generation)
		if heldCount > 0 && missingIndex < len(sourceWrites) {
			c.checkSourceBound(r, lastSubmissions[heldCount-1], sourceWrites[missingIndex])
		}
	}
}

// countUpTo returns how many of writes, which ascend by generation, generation holds.
func countUpTo(writes []*write, generation uint64) int {
	return sort.Search(len(writes), func(index int) bool { return writes[index].generation > generation })
}

// checkSourceBound checks a read whose generation holds the write held, and lacks the source's commit missing.
func (c *checker) checkSourceBound(r *read, held, missing *write) {
	stream := c.sources.streams[missing.stream]
	// A coordinator that starts after the deletion never learns of the stream.
	if stream.deletionTime != 0 && stream.deletionTime < r.call.Received {
		return
	}
	// One token can come from a default read and from a bounded one.
	bound := r.request.MaxStaleness.AsDuration()
	if bound == 0 {
		bound = max(c.sources.getCallerBound(r.request), stream.maxLag)
	}
	lag := held.submitted - c.sourceCommitTimes[missing.marker]
	if float64(lag)*(1-clockRateTolerance) > float64(bound) {
		c.addViolation(
			SourceLag,
			"%s returned generation %d, which has %s but lacks %s, committed %v earlier; the bound is %v",
			describeCall(r.call),
			r.metadata.Generation,
			held.marker,
			missing.marker,
			lag,
			bound,
		)
	}
}

func (c *checker) checkSourceError(r *read) {
	failure := r.call.Error
	if failure.Reason != "SOURCE_LAGGING" {
		return
	}
	c.Coverage["reads that a lagging source failed"]++
	stream := c.sources.streams[failure.Metadata["stream"]]
	if stream == nil || r.request.MaxStaleness != nil {
		c.addViolation(SourceLag, "%s failed with %v %v, but it has max_staleness, or that stream follows no source",
			describeCall(r.call), failure, failure.Metadata)
		return
	}
	// A read with a token may have an earlier generation.
	if r.request.LeaseToken != "" || r.request.Walk.GetPageToken() != "" {
		return
	}
	published := c.publications.getMaximumBefore(r.call.Sent)
	for _, report := range stream.reports {
		markerTime, isKnown := c.sources.markerTimes[report.marker]
		// The other half of the bound is for the time between two reads of the head, by which a coordinator dates a marker.
		if age := r.call.Received - markerTime; isKnown && report.generation <= published && age < stream.maxLag/2 {
			c.addViolation(SourceLag, "%s failed with %v, but generation %d was published with a marker that was only %v old; the bound is %v",
				describeCall(r.call), failure, report.generation, age, stream.maxLag)
			return
		}
	}
}
