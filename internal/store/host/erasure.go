package host

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/erasure"
	"github.com/bilmora/genpin/storekit"
)

// processorsPerScan leaves half of the processors to reads while graph shards are scanned for an erased entity.
const processorsPerScan = 2

// expandErasures replaces the erasures in batches, which is indexed like f.members, by deletes. A member for which that
// fails is loaded again, and the error is errRegroup. addedBytes is the growth of the batches.
func (f *follower) expandErasures(ctx context.Context, batches []shardBatch) (addedBytes int, err error) {
	var expansions *errgroup.Group
	var expanded []shardBatch
	for index, m := range f.members {
		batch := batches[index]
		if !batch.hasErasure && !erasure.DependsOnExclusions(m.GetView().Control, batch.CommitBatch) {
			continue
		}
		if expansions == nil {
			expansions = &errgroup.Group{}
			expansions.SetLimit(max(runtime.GOMAXPROCS(0)/processorsPerScan, 1))
		}
		expanded = append(expanded, batch)
		addedBytes -= batch.SizeVT()
		expansions.Go(func() error {
			if err := m.ExpandErasures(ctx, batch.CommitBatch); err != nil {
				m.err = fmt.Errorf("%w: %w", storekit.ErrUnavailable, err)
				return errRegroup
			}
			return nil
		})
	}
	if expansions == nil {
		return 0, nil
	}
	err = expansions.Wait()
	for _, batch := range expanded {
		addedBytes += batch.SizeVT()
	}
	return max(addedBytes, 0), err
}

func (h *Host) expireWatchedKeys() {
	if h.environment.WatchedKeys.ExpireKeys(time.Now()) {
		for _, held := range h.shards.Load().listShards() {
			held.GetWatchlist().ExpireRows()
		}
	}
}

// erasureService implements ErasureService.
type erasureService struct {
	genpinv1.UnimplementedErasureServiceServer
	host *Host
}

func (s *erasureService) PrepareErasure(
	_ context.Context, request *genpinv1.PrepareErasureRequest,
) (*genpinv1.PrepareErasureResponse, error) {
	response := &genpinv1.PrepareErasureResponse{}
	if s.host.store != genpinv1.Store_STORE_GRAPH {
		return response, nil
	}
	sequence := s.host.environment.WatchedKeys.AddKeys(request.EntityIds, time.Now())
	for _, held := range s.host.listShards() {
		if held.PrepareErasure(sequence) {
			response.IsScanning = true
		}
	}
	return response, nil
}
