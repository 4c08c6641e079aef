package indexer

import (
	"context"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/keyword"
)

func trainKeywordStatistics(ctx context.Context, input stepInput) ([]byte, error) {
	var counter keyword.Counter
	request := &genpinv1.SampleRowsRequest{Kind: input.key.Kind, Limit: keyword.SampleSize}
	err := input.topology.sampleRows(ctx, request, func(row *genpinv1.SampledRow) error {
		counter.AddText([]byte(row.Document.GetText()))
		return nil
	})
	return counter.EncodeStatistics(input.index.RowCount), err
}
