package gateway

import (
	"context"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/termlist"
)

// The schemas in this file may be of discarded generations. They only keep a request from being refused, and never name a column.

// extension is an immutable result of ExtendSchema, which generation of term includes. Both are 0 from an outbox of an earlier release.
type extension struct {
	index            *schema.Index
	generation, term uint64
}

// newestSchema is the immutable result of a fetch that began at startedAt, on the gateway's clock.
type newestSchema struct {
	index     *schema.Index
	startedAt time.Duration
}

// failedFetch is the error of a fetch for a read of term that ended at endedAt, on the gateway's clock.
type failedFetch struct {
	err     error
	term    uint64
	endedAt time.Duration
}

// recordPendingExtension keeps added, unless a concurrent ExtendSchema has returned a later generation of its term.
func (c *schemaCache) recordPendingExtension(added *extension) {
	for {
		previous := c.pending.Load()
		if previous != nil && previous.term == added.term && previous.generation > added.generation || c.pending.CompareAndSwap(previous, added) {
			return
		}
	}
}

// GetPendingExtension implements read.SchemaSource.
func (c *schemaCache) GetPendingExtension(generation uint64) *schema.Index {
	pending := c.pending.Load()
	// Terms ascend within a history, so a later term at an earlier generation shows that the extension was discarded.
	if pending == nil || pending.generation <= generation || termlist.List(c.publication.Load().GetTerms()).FindTerm(generation) > pending.term {
		return nil
	}
	return pending.index
}

// CheckNewest implements read.SchemaSource.
func (c *schemaCache) CheckNewest(ctx context.Context, generation, term uint64, arrivedAt time.Duration, isAccepted func(*schema.Index) bool) (bool, *apierror.Error) {
	if newest := c.newest.Load(); newest != nil && isAccepted(newest.index) {
		return true, nil
	}
	fetchContext, cancel := context.WithTimeout(ctx, schemaFetchTimeout)
	defer cancel()
	select {
	case c.newestFetchPermit <- struct{}{}:
		defer func() { <-c.newestFetchPermit }()
	case <-fetchContext.Done():
		return false, newSchemaFetchError(generation, fetchContext.Err())
	}
	// One fetch serves all reads that arrived before it, also those that a stream completes in sequence.
	if newest := c.newest.Load(); newest != nil && newest.startedAt > arrivedAt {
		return isAccepted(newest.index), nil
	}
	if failure := c.newestFailure; failure.err != nil && failure.term == term && failure.endedAt > arrivedAt {
		return false, newSchemaFetchError(generation, failure.err)
	}
	terms := termlist.NewRange(term, generation, generation)
	// A restarted replica supplies its schema only if its newest term is known to be published.
	if published := termlist.List(c.publication.Load().GetTerms()); !published.HasOnlyOtherTerms(term) {
		terms = slices.Concat(published, terms)
	}
	startedAt := c.clock.getTime()
	fetched, err := c.fetchFromAnyReplica(fetchContext, &genpinv1.GetSchemaRequest{Generation: generation, Terms: terms}, generation)
	if err != nil {
		if ctx.Err() == nil {
			c.newestFailure = failedFetch{err: err, term: term, endedAt: c.clock.getTime()}
		}
		return false, newSchemaFetchError(generation, err)
	}
	c.newest.Store(&newestSchema{index: fetched.index, startedAt: startedAt})
	return isAccepted(fetched.index), nil
}
