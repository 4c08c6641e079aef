package recorder

import (
	"context"
	"fmt"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/audit/history"
)

// ScanRestoredCluster reads every key that lost has sent and the state of its permanent streams, and tries its tokens and an epoch.
func (r *Recorder) ScanRestoredCluster(ctx context.Context, lost *Recorder) error {
	r.keyScans = lost.keyScans
	r.markerScans = lost.markerScans
	c := r.newClient()
	if err := c.deleteLaggingSources(ctx); err != nil {
		return err
	}
	if err := r.runScans(ctx, ""); err != nil {
		return err
	}
	streams := []string{goProducerStream, smallStagingStream, largeStagingStream}
	for index := range producerCount {
		streams = append(streams, fmt.Sprint("stream-", index))
	}
	for _, stream := range streams {
		state := &genpinv1.StreamState{}
		if err := c.callUntilSuccess(ctx, history.GetStream, &genpinv1.GetStreamRequest{Stream: stream}, state); err != nil {
			return err
		}
		request := &genpinv1.AppendRequest{Stream: stream, Epoch: 1, FirstSequence: state.NextSequence, CheckpointSequence: 1 << 32}
		_ = c.callOnce(history.Append, request, &genpinv1.AppendResponse{}, callTimeout)
	}
	requests := []*genpinv1.GetContextRequest{{SessionToken: lost.newestReceipt.GetSessionToken()}}
	for index := 0; index < len(lost.leases); index += 1 + len(lost.leases)/20 {
		requests = append(requests, &genpinv1.GetContextRequest{LeaseToken: lost.leases[index].token})
	}
	for _, request := range requests {
		request.Features = &genpinv1.FeatureQuery{EntityId: r.getSharedSpace().formatNodeID(0, 0)}
		_ = c.callOnce(history.GetContext, request, &genpinv1.GetContextResponse{}, callTimeout)
	}
	return nil
}

// deleteLaggingSources returns once a default read succeeds. A stream that followed a source at the restored generation
// has no producer in this cluster, and so rightly fails the reads of its data until it is deleted.
func (c *client) deleteLaggingSources(ctx context.Context) error {
	request := buildFeatureScan(c.getSharedSpace().formatNodeID(0, 0))
	for {
		failure := c.callOnce(history.GetContext, request, &genpinv1.GetContextResponse{}, callTimeout)
		if failure == nil {
			return nil
		}
		if failure.Reason == "SOURCE_LAGGING" {
			if err := (&producer{client: c, stream: failure.Metadata["stream"]}).deleteStream(ctx); err != nil {
				return err
			}
		}
		if wait.Sleep(ctx, retryDelay) != nil {
			return fmt.Errorf("no read of the restored cluster succeeded: %w", failure)
		}
	}
}
