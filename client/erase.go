package client

import (
	"context"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/fence"
	"github.com/bilmora/genpin/internal/format"
)

// Erase deletes the features, nodes, edges in both directions, unique keys and own documents of entities, in one
// transaction. The graph hosts first scan their shards, so ctx must allow for that; a repeated call continues to wait.
// The values have left all files once ErasureStatus.erased_generation reaches the receipt's generation.
//
// It retries through failovers, except before format version 5. A write that is concurrent with the call may be deleted
// too. After an error that wraps ErrOutcomeUnknown, the erasure may still be applied, until a call with the same ids succeeds.
func (c *Client) Erase(ctx context.Context, entityIDs ...string) (*genpinv1.AppendResponse, error) {
	createMarker := func() (*genpinv1.CreateSourceMarkerResponse, error) {
		return callOutbox(ctx, c, genpinv1.AppendServiceClient.CreateSourceMarker, &genpinv1.CreateSourceMarkerRequest{})
	}
	var hasUnansweredAttempt bool
	erase := trackAttempts(genpinv1.AppendServiceClient.Erase, &hasUnansweredAttempt)
	receipt, err := fence.Call(ctx, createMarker, func(marker *genpinv1.CreateSourceMarkerResponse) (*genpinv1.AppendResponse, error) {
		if marker.FormatVersion < format.V5 {
			return callOutboxOnce(ctx, c, erase, &genpinv1.EraseRequest{EntityIds: entityIDs})
		}
		return callOutbox(ctx, c, erase, &genpinv1.EraseRequest{EntityIds: entityIDs, SourceMarker: marker.Marker})
	})
	if err != nil && hasUnansweredAttempt {
		err = newOutcomeUnknown(err)
	}
	return receipt, err
}
