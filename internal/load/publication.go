package load

import (
	"context"
	"fmt"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/wait"
)

const publicationPollInterval = 20 * time.Millisecond

// waitForPublication waits at most CallTimeout until the saved rows are published. A cluster in its initial load
// publishes nothing.
func (l *loader) waitForPublication(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, l.CallTimeout)
	defer cancel()
	err := l.pollStatus(ctx)
	if apierror.GetReason(err) == apierror.PermissionDenied {
		// The token lacks the scope admin, and may have the scope read.
		_, err = l.Client.GetContext(ctx, &genpinv1.GetContextRequest{
			Walk: &genpinv1.WalkQuery{StartNodeId: l.formatName()}, SessionToken: l.result.SessionToken,
		})
	}
	if err != nil && apierror.GetReason(err) != apierror.ClusterClosed {
		l.Progress.Warn(fmt.Sprintf("the rows are saved, but generation %d is not known to be published; read with the session token", l.result.Generation))
	}
}

// pollStatus returns once the rows are published, or the cluster is closed. Unlike a read, it does not fail while a source lags.
func (l *loader) pollStatus(ctx context.Context) error {
	isDone := func(node *genpinv1.CoordinatorStatus) bool {
		return node.Publication.GetPublishedGeneration() >= l.result.Generation || node.Publication.GetIsClosed()
	}
	for {
		status, err := l.Client.GetStatusWithoutCheckpoints(ctx)
		if err != nil || slices.ContainsFunc(status.Coordinators, isDone) {
			return err
		}
		if err := wait.Sleep(ctx, publicationPollInterval); err != nil {
			return err
		}
	}
}
