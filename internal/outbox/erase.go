package outbox

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	grpcstatus "google.golang.org/grpc/status"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/clusterstatus"
	"github.com/bilmora/genpin/internal/outbox/ingest"
	"github.com/bilmora/genpin/internal/wait"
)

// The delay between the polls of the graph hosts doubles from minPreparationDelay to maxPreparationDelay.
const (
	minPreparationDelay = 5 * time.Millisecond
	maxPreparationDelay = 500 * time.Millisecond
)

// Erase implements AppendService.
func (s *appendService) Erase(ctx context.Context, request *genpinv1.EraseRequest) (*genpinv1.AppendResponse, error) {
	converted, err := ingest.ConvertEraseRequest(request)
	if err != nil {
		return nil, err
	}
	if err := s.prepareErasure(ctx, &genpinv1.PrepareErasureRequest{EntityIds: request.EntityIds}); err != nil {
		return nil, err
	}
	return s.Append(ctx, converted)
}

// prepareErasure returns once no graph host in sync is still searching for the entities' rows. It ignores a host that it
// cannot find or reach: that one searches when it applies the erasure, and falls behind meanwhile.
func (s *appendService) prepareErasure(ctx context.Context, request *genpinv1.PrepareErasureRequest) error {
	status := clusterstatus.Fetch(ctx, s.node, &genpinv1.GetStatusRequest{OmitSourceCheckpoints: true}, nil)
	hosts := map[string]*genpinv1.ReplicaStatus{}
	for _, replica := range status.FindLeader().GetReplicas() {
		identity := replica.Report.GetIdentity()
		if identity.GetStore() == genpinv1.Store_STORE_GRAPH && replica.IsConnected && !hosts[identity.Node].GetIsInSync() {
			hosts[identity.Node] = replica
		}
	}
	for delay := minPreparationDelay; ; delay = min(2*delay, maxPreparationDelay) {
		var isScanning atomic.Bool
		var calls sync.WaitGroup
		for _, host := range hosts {
			calls.Go(func() {
				if s.prepareHost(ctx, host.Report.Identity, request) && host.IsInSync {
					isScanning.Store(true)
				}
			})
		}
		calls.Wait()
		if !isScanning.Load() {
			return nil
		}
		if err := wait.Sleep(ctx, delay); err != nil {
			return grpcstatus.FromContextError(err).Err()
		}
	}
}

// prepareHost reports whether the host has answered that it is still searching.
func (s *appendService) prepareHost(
	ctx context.Context, host *genpinv1.ReplicaIdentity, request *genpinv1.PrepareErasureRequest,
) (isScanning bool) {
	connection, err := s.node.DialNode(host.Node, host.Address)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, s.node.Timing.Extend(clusterstatus.Timeout, 4))
	defer cancel()
	response, _ := genpinv1.NewErasureServiceClient(connection).PrepareErasure(ctx, request)
	return response.GetIsScanning()
}
