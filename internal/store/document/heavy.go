package document

import (
	"context"
	"slices"

	"github.com/bilmora/genpin/internal/vector"
)

// heavyPermits is the semaphore of a host's heavy searches, which run beside the schedulers' passes on at most half of the
// cores. Waiters get it in order, so searches that acquire it for each pass or time slice take turns.
type heavyPermits chan struct{}

func newHeavyPermits(coreCount int) heavyPermits { return make(heavyPermits, max(coreCount/2, 1)) }

// acquire returns the error of ctx, without a permit, once that has ended.
func (p heavyPermits) acquire(ctx context.Context) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	select {
	case p <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p heavyPermits) release() { <-p }

// searchVectors returns one result per query. Those that have not begun when ctx ends have its error.
func (p heavyPermits) searchVectors(ctx context.Context, s searcher[vector.Query, vector.Result], queries []vector.Query) (results []vector.Result) {
	for pass := range slices.Chunk(queries, maxPassQueries) {
		if err := p.acquire(ctx); err != nil {
			return append(results, slices.Repeat([]vector.Result{{Err: err}}, len(queries)-len(results))...)
		}
		results = append(results, s.Search(pass, nil)...)
		p.release()
	}
	return results
}
