package indexer

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/definition"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/vector"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// batchProbeCount probes are measured together, at one generation, so no measurement outlasts the floor.
	batchProbeCount = 64
	// One batch runs for every processorsPerBatch processors. Searches cost up to twice as much until the first
	// calibration with their sample ends.
	processorsPerBatch = 4
	// A batch is tried this often, because hosts fail and lag.
	maxBatchAttemptCount = 3
	// effortStep separates the measured efforts. The recall between them is interpolated.
	effortStep = 2
)

// probe is a query whose recall is measured.
type probe struct {
	query *genpinv1.SearchQuery
	// excludedID is the document that a stored vector belongs to. Every search would find it.
	excludedID []byte
}

func countConcurrentBatches() int { return max(runtime.GOMAXPROCS(0)/processorsPerBatch, 1) }

// measureCurves returns, for each group, the recall curves of those probes whose searches match a document.
func measureCurves(
	ctx context.Context, n *node.Node, groups [][]probe, definitionID uint64, targetRecall float64,
) ([][]definition.Curve, error) {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(countConcurrentBatches())
	var mutex sync.Mutex
	curves := make([][]definition.Curve, len(groups))
	for index, probes := range groups {
		for batch := range slices.Chunk(probes, batchProbeCount) {
			workers.Go(func() error {
				for attemptCount := 1; ; attemptCount++ {
					batchCurves, err := measureBatch(ctx, n, batch, definitionID, targetRecall)
					if err == nil {
						mutex.Lock()
						defer mutex.Unlock()
						curves[index] = append(curves[index], batchCurves...)
						return nil
					}
					if attemptCount == maxBatchAttemptCount || wait.Sleep(ctx, pollInterval) != nil {
						return err
					}
				}
			})
		}
	}
	return curves, workers.Wait()
}

// measuredProbe is a probe with at least one exact hit.
type measuredProbe struct {
	probe
	// The exact search has hitCount hits, the last of which has lowestScore.
	hitCount    int
	lowestScore float32
	curve       definition.Curve
}

// addRecall extends the curve to the next measured effort. A hit that ties with the last exact one counts as found.
func (p *measuredProbe) addRecall(hits []*genpinv1.SearchHit) {
	foundCount := 0
	for _, hit := range hits {
		if hit.Score >= p.lowestScore {
			foundCount++
		}
	}
	recall := float64(min(foundCount, p.hitCount)) / float64(p.hitCount)
	if len(p.curve) > 0 {
		previous := p.curve[len(p.curve)-1]
		for step := 1; step < effortStep; step++ {
			p.curve = append(p.curve, previous+(recall-previous)*float64(step)/effortStep)
		}
	}
	p.curve = append(p.curve, recall)
}

// measureBatch raises the effort of each probe until it has found all exact hits, or the batch nearly all.
func measureBatch(ctx context.Context, n *node.Node, probes []probe, definitionID uint64, targetRecall float64) ([]definition.Curve, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	searcher, err := openTrialSearcher(ctx, n, definitionID)
	if err != nil {
		return nil, err
	}
	// The next attempt avoids a host that has gone silent.
	silenceTimer := time.AfterFunc(callTimeout, cancel)
	defer silenceTimer.Stop()
	exactHits, err := searcher.search(probes, &genpinv1.SearchTrial{})
	if err != nil {
		return nil, err
	}
	var measured []*measuredProbe
	for index, hits := range exactHits {
		if len(hits) > 0 {
			measured = append(measured, &measuredProbe{probe: probes[index], hitCount: len(hits), lowestScore: hits[len(hits)-1].Score})
		}
	}
	curves := make([]definition.Curve, len(measured))
	unfinished := slices.Clone(measured)
	for effort := 0; effort < vector.MaxEffort && len(unfinished) > 0; effort += effortStep {
		silenceTimer.Reset(callTimeout)
		probes = nil
		for _, member := range unfinished {
			probes = append(probes, member.probe)
		}
		approximateHits, err := searcher.search(probes, &genpinv1.SearchTrial{DefinitionId: definitionID, Effort: uint32(effort)})
		if err != nil {
			return nil, err
		}
		for index, hits := range approximateHits {
			unfinished[index].addRecall(hits)
		}
		unfinished = slices.DeleteFunc(unfinished, func(member *measuredProbe) bool { return member.curve[len(member.curve)-1] == 1 })
		for index, member := range measured {
			curves[index] = member.curve
		}
		if definition.IsMeasuredFarEnough(curves, targetRecall) {
			break
		}
	}
	return curves, nil
}

// trialSearcher searches the whole document store at one generation, as a gateway does.
type trialSearcher struct {
	splitCount  uint32
	generation  uint64
	assignments []assignment
	// calls is indexed like assignments.
	calls []genpinv1.StoreService_ReadClient
}

// openTrialSearcher returns a searcher of the published generation, which ends with ctx.
func openTrialSearcher(ctx context.Context, n *node.Node, definitionID uint64) (*trialSearcher, error) {
	t, err := fetchTopology(ctx, n)
	if err != nil {
		return nil, err
	}
	s := &trialSearcher{generation: t.publishedGeneration, splitCount: t.splitCount}
	if s.assignments, err = t.assignShards(definitionID); err != nil {
		return nil, err
	}
	for _, assigned := range s.assignments {
		call, err := genpinv1.NewStoreServiceClient(assigned.host.connection).Read(ctx)
		if err != nil {
			return nil, fmt.Errorf("call %s: %w", assigned.host.name, err)
		}
		s.calls = append(s.calls, call)
	}
	return s, nil
}

// search returns the hits of each probe, by descending rank score.
func (s *trialSearcher) search(probes []probe, trial *genpinv1.SearchTrial) ([][]*genpinv1.SearchHit, error) {
	for index, assigned := range s.assignments {
		request := &genpinv1.StoreReadRequest{}
		for _, member := range probes {
			query := member.query
			request.Searches = append(request.Searches, &genpinv1.SearchQuery{
				Generation: s.generation, Shards: assigned.shards, SplitCount: s.splitCount, Trial: trial,
				Vector: query.Vector, VectorName: query.VectorName, K: query.K, Filters: query.Filters, Predicate: query.Predicate,
			})
		}
		// A failed Send also fails Recv.
		_ = s.calls[index].Send(request)
	}
	hitLists := make([][]*genpinv1.SearchHit, len(probes))
	for index, assigned := range s.assignments {
		response, err := s.calls[index].Recv()
		if err == nil && len(response.Searches) != len(probes) {
			err = fmt.Errorf("it has answered %d of %d searches", len(response.Searches), len(probes))
		}
		if err != nil {
			return nil, fmt.Errorf("search on %s: %w", assigned.host.name, err)
		}
		for position, result := range response.Searches {
			if result.Error == nil {
				hitLists[position] = append(hitLists[position], result.Hits...)
				continue
			}
			// A later schema can refuse a sampled query, on every host. It then has no hits, and is left out.
			if failure := apierror.FromProto(result.Error); failure.Reason != apierror.InvalidArgument || probes[position].excludedID != nil {
				return nil, fmt.Errorf("search on %s: %w", assigned.host.name, failure)
			}
		}
	}
	for position, hits := range hitLists {
		slices.SortFunc(hits, func(a, b *genpinv1.SearchHit) int {
			return cmp.Or(cmp.Compare(getRankScore(b), getRankScore(a)), bytes.Compare(a.Id, b.Id))
		})
		hits = hits[:min(len(hits), int(probes[position].query.K))]
		hitLists[position] = slices.DeleteFunc(hits, func(hit *genpinv1.SearchHit) bool {
			return bytes.Equal(hit.Id, probes[position].excludedID)
		})
	}
	return hitLists, nil
}

func getRankScore(hit *genpinv1.SearchHit) float32 {
	if hit.RankScore != nil {
		return *hit.RankScore
	}
	return hit.Score
}
