package outbox

import (
	"cmp"
	"sync"

	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/sourcelag"
	"github.com/bilmora/genpin/internal/token"
	"github.com/bilmora/genpin/storekit"
)

// exportChunkBytes ends a response. With one row of the largest size, it stays below 4 MiB.
const exportChunkBytes = 256 << 10

// ExportShard implements AppendService.
func (s *listingService) ExportShard(request *genpinv1.ExportShardRequest, call grpc.ServerStreamingServer[genpinv1.ExportShardResponse]) error {
	if err := s.layout.CheckShard(request.Store, request.Shard); err != nil {
		return err
	}
	lease, err := token.NewCodec(s.node.Config.ClusterID).Decode(token.Lease, "lease_token", request.LeaseToken)
	if err != nil {
		return err
	}
	head, err := s.cuts.SyncHead(call.Context())
	if err != nil {
		return err
	}
	if lease.HistoryID != head.HistoryId || lease.Generation == 0 || lease.Generation > head.Generation || head.Lineage.HasSkipped(lease.Generation) {
		return apierror.New(apierror.HistoryMismatch, "lease_token names generation %d, which this cluster does not have", lease.Generation)
	}
	laggingSources, err := sourcelag.DecodeList(lease.LaggingSources)
	if err != nil {
		return apierror.NewInvalidField("lease_token", "", "%v", err)
	}
	for _, source := range laggingSources.GetSources() {
		return apierror.New(apierror.SourceLagging, "stream %q lagged behind its source at generation %d, and an export has its data",
			source.Stream, lease.Generation).With(apierror.KeyStream, source.Stream)
	}
	scanner := shardScanner{node: s.node, cuts: s.cuts, shard: s.newShardIdentity(request.Store, request.Shard), exactGeneration: lease.Generation}
	response := &genpinv1.ExportShardResponse{}
	sendHeader := sync.OnceValue(func() error {
		return call.Send(&genpinv1.ExportShardResponse{ShardCount: scanner.shard.ShardCount, Schema: scanner.schema.Schema})
	})
	sendRows := func() error {
		// Send has encoded a copy when it returns.
		err := cmp.Or(sendHeader(), call.Send(response))
		response.Rows = response.Rows[:0]
		return err
	}
	scanner.visit = selectItemRows(&scanner, func(version storekit.Version) error {
		if response.Rows = storekit.AppendVersion(response.Rows, version); len(response.Rows) < exportChunkBytes {
			return nil
		}
		return sendRows()
	})
	if err := scanner.scanRows(call.Context(), lease.Generation); err != nil {
		return err
	}
	return sendRows()
}
