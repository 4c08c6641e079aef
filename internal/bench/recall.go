package bench

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wait"
)

// indexTimeout bounds the training, building and calibration of the first definition.
const indexTimeout = 20 * time.Minute

// waitForIndex returns once every host can search approximately, if the profile has a recall.
func (r *run) waitForIndex(ctx context.Context) error {
	if r.options.Profile.Recall == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, indexTimeout)
	defer cancel()
	isReady := func(index *genpinv1.IndexStatus) bool {
		return index.GetEntry().GetActive() != nil && len(index.BuildingHosts) == 0
	}
	r.options.Logger.Info("waiting for the approximate index, which needs at least 1,000 documents")
	for wait.Sleep(ctx, 200*time.Millisecond) == nil {
		status, _ := r.Client.GetStatus(ctx) // a failure that lasts ends in the timeout
		if slices.ContainsFunc(status.GetIndexes(), isReady) {
			return nil
		}
	}
	return fmt.Errorf("wait for the approximate index: %w", ctx.Err())
}

// addRecall sets Recall and RecallP05, if a worker has measured any.
func (r *Result) addRecall(shares []*workerResult) {
	var recalls []float64
	var sum float64
	for _, share := range shares {
		for _, recall := range share.Report.Recalls {
			recalls = append(recalls, recall)
			sum += recall
		}
	}
	if len(recalls) == 0 {
		return
	}
	slices.Sort(recalls)
	r.Recall = new(math.Round(1e4*sum/float64(len(recalls))) / 1e4)
	r.RecallP05 = &recalls[len(recalls)/20]
}
