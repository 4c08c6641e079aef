package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

func TestStaleCallIsRepeatedWithTheNewVersionAndItsRequestID(t *testing.T) {
	var conditions []*genpinv1.ChangeCondition
	version := uint64(1)
	_, err := MoveShards(t.Context(), &genpinv1.MoveShardsRequest{}, func(request *genpinv1.MoveShardsRequest) (*genpinv1.MoveShardsResponse, error) {
		if !request.DryRun {
			conditions = append(conditions, request.Condition)
			if version++; len(conditions) == 1 {
				return nil, apierror.New(apierror.StaleRequest, "another call came first")
			}
		}
		return &genpinv1.MoveShardsResponse{PlacementVersion: version}, nil
	})
	require.NoError(t, err)
	require.Len(t, conditions, 2)
	require.Equal(t, []uint64{1, 2}, []uint64{conditions[0].ExpectedVersion, conditions[1].ExpectedVersion})
	require.Equal(t, conditions[0].RequestId, conditions[1].RequestId)
}
