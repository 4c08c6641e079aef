package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// releasedOutbox ignores replaced_group, like release 1f8b8a7.
type releasedOutbox struct {
	genpinv1.UnimplementedAppendServiceServer
	nextSequence uint64
	endRequests  chan *genpinv1.EndBackfillRequest
}

func (o releasedOutbox) BeginBackfill(_ context.Context, request *genpinv1.BeginBackfillRequest) (*genpinv1.BackfillState, error) {
	return &genpinv1.BackfillState{Store: request.Store, BeginGeneration: 9, NextSequence: o.nextSequence}, nil
}

func (o releasedOutbox) EndBackfill(_ context.Context, request *genpinv1.EndBackfillRequest) (*genpinv1.BackfillState, error) {
	o.endRequests <- request
	return &genpinv1.BackfillState{}, nil
}

func TestReplacementThatTheOutboxIgnoresLeavesNoOpenBackfill(t *testing.T) {
	outbox := releasedOutbox{nextSequence: 1, endRequests: make(chan *genpinv1.EndBackfillRequest, 1)}
	_, err := startOutboxClient(t, outbox).BeginReplacement(t.Context(), "churn", "nightly")
	require.ErrorContains(t, err, "finish the upgrade")
	require.Len(t, outbox.endRequests, 1)
	request := <-outbox.endRequests
	require.True(t, request.Cancel)
	require.EqualValues(t, 9, request.BeginGeneration)

	outbox.nextSequence = 2
	_, err = startOutboxClient(t, outbox).BeginReplacement(t.Context(), "churn", "nightly")
	require.ErrorContains(t, err, "finish the upgrade")
	require.Empty(t, outbox.endRequests, "a backfill with chunks is another caller's")
}
