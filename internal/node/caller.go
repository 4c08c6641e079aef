package node

import (
	"context"

	"google.golang.org/grpc/metadata"
)

// GetCallerName returns the name that the calling node states, or "" for a client. It is not authenticated.
func GetCallerName(ctx context.Context) string {
	names := metadata.ValueFromIncomingContext(ctx, callerHeader)
	if len(names) == 0 {
		return ""
	}
	return names[0]
}
