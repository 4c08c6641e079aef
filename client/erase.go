package client

import (
	"context"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// Erase deletes the features, nodes, edges in both directions, unique keys and own documents of entities, in one
// transaction. The graph hosts first scan their shards, so ctx must allow for that; a repeated call continues to wait.
// It retries through failovers, so a write that is concurrent with the call may be deleted too.
// The values have left all files once ErasureStatus.erased_generation reaches the receipt's generation.
func (c *Client) Erase(ctx context.Context, entityIDs ...string) (*genpinv1.AppendResponse, error) {
	return callOutbox(ctx, c, genpinv1.AppendServiceClient.Erase, &genpinv1.EraseRequest{EntityIds: entityIDs})
}
