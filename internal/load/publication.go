package load

import (
	"context"
	"fmt"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wait"
)

const publicationPollInterval = 20 * time.Millisecond

// waitForPublication waits at most CallTimeout until the saved rows are published. It polls the status, because a read
// needs another scope. A cluster in its initial load publishes nothing.
func (l *loader) waitForPublication(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, l.CallTimeout)
	defer cancel()
	isDone := func(node *genpinv1.CoordinatorStatus) bool {
		return node.Publication.GetPublishedGeneration() >= l.result.Generation || node.Publication.GetIsClosed()
	}
	for {
		status, err := l.Client.GetStatusWithoutCheckpoints(ctx)
		if slices.ContainsFunc(status.GetCoordinators(), isDone) {
			return
		}
		if err != nil || wait.Sleep(ctx, publicationPollInterval) != nil {
			l.Progress.Warn(fmt.Sprintf("the rows are saved, but generation %d is not known to be published; read with the session token", l.result.Generation))
			return
		}
	}
}
