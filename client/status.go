package client

import (
	"context"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// GetStatusWithoutCheckpoints is GetStatus without the streams' source checkpoints, which can take 32 MiB for each partition.
func (c *Client) GetStatusWithoutCheckpoints(ctx context.Context) (*genpinv1.ClusterStatus, error) {
	return callAdmin(ctx, c, genpinv1.AdminServiceClient.GetStatus, &genpinv1.GetStatusRequest{OmitSourceCheckpoints: true})
}
