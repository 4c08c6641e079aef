package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/outboxpb"
)

func TestHeadCheckPassesOnlyWithBothReportsAndNothingAboveTheHead(t *testing.T) {
	const historyID, discarded = 8, 20
	epochs := lineage.Lineage(nil).BeginEpoch(10, 1, 0)
	head := &outboxpb.Cut{HistoryId: historyID, Generation: epochs.FindNext(10)}
	ahead := head.Generation + 1
	type input func(*HeadCheck)
	report := func(request *genpinv1.SyncHeadRequest) input {
		request.HistoryId = historyID
		return func(c *HeadCheck) { c.RecordCoordinatorReport(head, epochs, request) }
	}
	replicas := func(generation uint64) input { return report(&genpinv1.SyncHeadRequest{NewestGeneration: generation}) }
	archive := func(generation uint64) input {
		return func(c *HeadCheck) {
			c.RecordClaim(head, &outboxpb.ClaimEpochResponse{ArchivedGeneration: generation, Epoch: 2})
		}
	}
	peer := func(generation uint64) input {
		return func(c *HeadCheck) { _ = c.RecordPeerHead(head, epochs, historyID, generation) }
	}
	failure := (*HeadCheck).RecordLocationFailure
	reconnecting := report(&genpinv1.SyncHeadRequest{NewestGeneration: 1, IsAwaitingReports: true})
	discardedPublication := report(&genpinv1.SyncHeadRequest{PublishedGeneration: discarded})
	for name, test := range map[string]struct {
		inputs    []input
		hasPassed bool
		reason    apierror.Reason
	}{
		"both reports":           {inputs: []input{replicas(1), archive(1)}, hasPassed: true},
		"no coordinator":         {inputs: []input{archive(1)}},
		"reconnecting replicas":  {inputs: []input{reconnecting, archive(1)}},
		"silent location":        {inputs: []input{replicas(1)}},
		"failing location":       {inputs: []input{replicas(1), failure}, reason: apierror.OutboxUnavailable},
		"repaired location":      {inputs: []input{replicas(1), failure, archive(1)}, hasPassed: true},
		"archive ahead":          {inputs: []input{archive(ahead), replicas(1)}, reason: apierror.HistoryMismatch},
		"replica ahead":          {inputs: []input{replicas(1), archive(1), replicas(ahead)}, reason: apierror.HistoryMismatch},
		"replica emptied":        {inputs: []input{replicas(ahead), archive(1), replicas(1)}, hasPassed: true},
		"other set ahead":        {inputs: []input{peer(ahead), replicas(1), archive(1)}, reason: apierror.HistoryMismatch},
		"already discarded data": {inputs: []input{peer(discarded), replicas(discarded), archive(discarded)}, hasPassed: true},
		"discarded publication":  {inputs: []input{discardedPublication, archive(1)}, reason: apierror.HistoryMismatch},
	} {
		check := &HeadCheck{IsCold: true}
		for _, record := range test.inputs {
			record(check)
		}
		_, hasPassed := check.GetClaimedEpoch()
		require.Equal(t, test.hasPassed, hasPassed, name)
		var reason apierror.Reason
		if blocker := check.GetBlocker(); blocker != nil {
			reason = blocker.Reason
		}
		require.Equal(t, test.reason, reason, name)
	}
}

func TestFirstCutOfAnEpochHasOnlyItsLineage(t *testing.T) {
	head := NewGenesis(8, 2, nil, true)
	draft := NewDraft(head, head.Schema, nil)
	draft.BeginEpoch(3, 77)
	require.NoError(t, CheckSuccessor(head, draft.Cut))
	require.EqualValues(t, 3, lineage.GetEpoch(draft.Cut.Generation))
	require.Equal(t, head.Offsets, draft.Cut.Offsets)
	for _, store := range Stores {
		require.True(t, lineage.Lineage(GetControlChange(draft.Cut, store).Lineage).HasSkipped(2))
	}
	require.Error(t, CheckSuccessor(NewDraft(head, nil, nil).Cut, draft.Cut), "the parent is another generation")

	// Below format version 4 a node may be unable to follow a jump.
	draft = NewDraft(head, head.Schema, nil)
	draft.BeginEpoch(0, 77)
	require.True(t, draft.IsChanged)
	require.EqualValues(t, 2, draft.Cut.Generation)
}
