package outbox

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

func TestCheckpointThatDoesNotAnswerItsRequestIsRefused(t *testing.T) {
	request := &genpinv1.FetchCheckpointRequest{HistoryId: 1, AfterGeneration: 4}
	require.NoError(t, checkCheckpointState(&genpinv1.ReplicaState{HistoryId: 1, Generation: 5}, request))
	for _, state := range []*genpinv1.ReplicaState{{HistoryId: 1, Generation: 4}, {HistoryId: 2, Generation: 5}} {
		require.Equal(t, apierror.StoreLagging, apierror.GetReason(checkCheckpointState(state, request)), "%v", state)
	}
}
