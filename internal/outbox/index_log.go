package outbox

import (
	"context"
	"sync"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/definition"
	"github.com/bilmora/genpin/internal/outbox/ingest"
	"github.com/bilmora/genpin/internal/outbox/router"
)

// indexLogService implements IndexLogService. The rows are no events, so that no client can write them.
type indexLogService struct {
	genpinv1.UnimplementedIndexLogServiceServer
	appends  *appendService
	listKeys func() [][]byte
}

func newIndexLogService(appends *appendService) *indexLogService {
	shardCount := int(appends.layout.GetShardCount(genpinv1.Store_STORE_DOCUMENT))
	return &indexLogService{appends: appends, listKeys: sync.OnceValue(func() [][]byte { return definition.ListKeys(shardCount) })}
}

// AppendIndexRows implements IndexLogService.
func (s *indexLogService) AppendIndexRows(
	ctx context.Context, rows *genpinv1.AppendIndexRowsRequest,
) (*genpinv1.AppendIndexRowsResponse, error) {
	request := &genpinv1.AppendRequest{
		Stream: definition.StreamName, Epoch: rows.Epoch, OpenRequestId: rows.OpenRequestId, FirstSequence: rows.Sequence,
		Transactions: []*genpinv1.Transaction{{}},
	}
	if err := ingest.CheckAppend(request); err != nil {
		return nil, err
	}
	encode := func(encoder *ingest.Encoder, rules ingest.Rules, _ int) *apierror.Error {
		return encoder.EncodeIndexRows(rules, rows, s.listKeys())
	}
	target := s.appends.groups.selectPartition(request.Stream)
	response, _, err := router.CallUnary(ctx, target.Route, rows, func() (*genpinv1.AppendIndexRowsResponse, error) {
		pending, err := s.appends.startEncodedAppend(ctx, target.partition, request, encode, target.partition.planAppendLocked)
		if err != nil {
			return nil, err
		}
		receipt, err := pending.waitForResponse(ctx)
		return &genpinv1.AppendIndexRowsResponse{Generation: receipt.GetGeneration()}, err
	}, genpinv1.NewIndexLogServiceClient, genpinv1.IndexLogServiceClient.AppendIndexRows)
	return response, err
}
