package store

import (
	"context"
	"errors"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/storekit"
)

// Field numbers of StoreReadResponse.
const (
	fieldResponseID       = 1
	fieldResponseDurable  = 2
	fieldResponseSearches = 4
)

// readAttempt is one pass over a batch in one view.
type readAttempt struct {
	*readService
	current *view
	// refusal, if not nil, fails every query.
	refusal *apierror.Error
	// oldestGeneration is the oldest generation that the backend was asked for.
	oldestGeneration uint64
}

// encodeResponse appends the StoreReadResponse of batch to buffer. The floor is checked again after reading. If it
// has passed a query, the batch is read again and that query fails, so the loop ends.
func (s *readService) encodeResponse(ctx context.Context, buffer []byte, batch *readBatch, refusal *apierror.Error) []byte {
	for {
		attempt := readAttempt{readService: s, current: s.view.Load(), refusal: refusal, oldestGeneration: math.MaxUint64}
		if refusal == nil {
			attempt.refusal = s.checkReadable(attempt.current)
		}
		if attempt.refusal == nil {
			s.node.Faults.Reach(FailpointReadAdmitted)
		}
		buffer = protowire.AppendVarint(protowire.AppendTag(buffer[:0], fieldResponseID, protowire.VarintType), batch.id)
		buffer = protowire.AppendVarint(protowire.AppendTag(buffer, fieldResponseDurable, protowire.VarintType), attempt.current.Generation)
		batch.results.Reset(buffer)
		attempt.readLookups(ctx, batch.lookups, &batch.results)
		buffer = attempt.appendSearches(ctx, batch.results.Buffer, batch.searches)
		if after := s.view.Load(); attempt.oldestGeneration == math.MaxUint64 ||
			after.session == attempt.current.session && after.Floor <= attempt.oldestGeneration {
			return buffer
		}
	}
}

// admitQuery reports whether generation can be read, and if so notes it for the check after reading.
func (a *readAttempt) admitQuery(generation uint64) bool {
	if a.refusal != nil || generation < max(a.current.Floor, 1) || generation > a.current.Generation {
		return false
	}
	a.oldestGeneration = min(a.oldestGeneration, generation)
	return true
}

// describeRefusal returns the error of a query that admitQuery refused.
func (a *readAttempt) describeRefusal(generation uint64) *genpinv1.Error {
	switch floor, durable := a.current.Floor, a.current.Generation; {
	case a.refusal != nil:
		return a.recordError(a.refusal)
	case generation == 0:
		return a.recordError(apierror.NewInvalidField("generation", generation, "expected at least 1"))
	case generation < floor:
		return a.recordError(apierror.New(apierror.LeaseExpired, "generation %d is below the floor, %d", generation, floor).WithGenerations(generation, floor))
	default:
		return a.recordError(apierror.New(apierror.StoreLagging, "generation %d is above the durable generation, %d", generation, durable).WithGenerations(generation, durable))
	}
}

func (a *readAttempt) describeFailure(err error) *genpinv1.Error {
	reason := apierror.StoreUnavailable
	if errors.Is(err, storekit.ErrInvalidQuery) {
		reason = apierror.InvalidArgument
	}
	return a.recordError(apierror.New(reason, "%v", err))
}

func (a *readAttempt) recordError(err *apierror.Error) *genpinv1.Error {
	a.metrics.queryErrors.WithLabelValues(string(err.Reason)).Inc()
	return err.WithShard(a.shard.Store, int(a.shard.Shard)).ToProto()
}

// readLookups passes each run of admitted lookups to the backend in one call.
func (a *readAttempt) readLookups(ctx context.Context, lookups []storekit.Lookup, results *storekit.Results) {
	for len(lookups) > 0 {
		count := 0
		for count < len(lookups) && a.admitQuery(lookups[count].Generation) {
			count++
		}
		if count == 0 {
			results.FailResult(a.describeRefusal(lookups[0].Generation))
			lookups = lookups[1:]
			continue
		}
		length := len(results.Buffer)
		if err := a.backend.Lookup(ctx, lookups[:count], results); err != nil {
			results.Reset(results.Buffer[:length])
			for range count {
				results.FailResult(a.describeFailure(err))
			}
		}
		lookups = lookups[count:]
	}
}

func (a *readAttempt) appendSearches(ctx context.Context, buffer []byte, queries []*genpinv1.SearchQuery) []byte {
	if len(queries) == 0 {
		return buffer
	}
	if a.searcher == nil && a.refusal == nil {
		a.refusal = apierror.NewInvalidField("searches", len(queries), "only the document store answers searches")
	}
	var outcomes []storekit.SearchResult
	admitted := slices.DeleteFunc(slices.Clone(queries), func(query *genpinv1.SearchQuery) bool { return !a.admitQuery(query.Generation) })
	if len(admitted) > 0 {
		outcomes = a.searcher.Search(ctx, admitted)
		defer releaseSearchResults(outcomes)
	}
	for _, query := range queries {
		var result genpinv1.SearchResult
		if !a.admitQuery(query.Generation) {
			result.Error = a.describeRefusal(query.Generation)
		} else {
			if outcome := outcomes[0]; outcome.Err != nil {
				result.Error = a.describeFailure(outcome.Err)
			} else {
				result.Hits = outcome.Hits
			}
			outcomes = outcomes[1:]
		}
		buffer = a.appendSearchResult(buffer, &result)
	}
	return buffer
}

func releaseSearchResults(results []storekit.SearchResult) {
	for _, result := range results {
		if result.Release != nil {
			result.Release()
		}
	}
}

func (a *readAttempt) appendSearchResult(buffer []byte, result *genpinv1.SearchResult) []byte {
	size := result.SizeVT()
	if len(result.Hits) > 0 && len(buffer)+size > limits.MaxResponseBytes {
		failure := apierror.New(apierror.Overloaded, "the results of the batch exceed %d bytes", limits.MaxResponseBytes)
		if size > limits.MaxResponseBytes {
			failure = apierror.NewLimitExceeded("search result", size, limits.MaxResponseBytes, "bytes")
		}
		result.Hits, result.Error = nil, a.recordError(failure)
		size = result.SizeVT()
	}
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, fieldResponseSearches, protowire.BytesType), uint64(size))
	buffer = slices.Grow(buffer, size)[:len(buffer)+size]
	_, _ = result.MarshalToSizedBufferVT(buffer) // It fills the end of buffer, and cannot fail for this message.
	return buffer
}
