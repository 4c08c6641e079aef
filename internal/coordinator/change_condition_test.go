package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/coordinatorpb"
	"github.com/bilmora/genpin/internal/format"
)

func TestDeletionIsFencedAfterARestoreOfTheEmptyList(t *testing.T) {
	deleteSnapshot := func(snapshots timedSnapshots, expectedVersion, requestID uint64) (timedSnapshots, error) {
		condition := &genpinv1.ChangeCondition{ExpectedVersion: expectedVersion, RequestId: requestID}
		request := &coordinatorpb.ChangeSnapshotsRequest{DeletedName: "nightly", Condition: condition}
		return (&snapshotService{}).applyRequest(request, snapshots, record{}, historyUsage{}, format.V5)
	}
	var snapshots timedSnapshots
	for version := range uint64(retainedRequestCount + 1) {
		var err error
		snapshots, err = deleteSnapshot(snapshots, version, version+1)
		require.NoError(t, err)
	}
	getTime := func() time.Duration { return 0 }
	original, restored := &stateMachine{getTime: getTime}, &stateMachine{getTime: getTime}
	require.Nil(t, original.Apply(1, encodeNamedSnapshots(snapshots, nil)))
	encoded, err := original.Snapshot()
	require.NoError(t, err)
	require.NoError(t, restored.Restore(1, encoded))

	snapshots = restored.getNamedSnapshots()
	snapshots.list = snapshotList{{Name: "nightly"}}
	_, err = deleteSnapshot(snapshots, 0, 1)
	require.Equal(t, apierror.StaleRequest, apierror.GetReason(err))
	snapshots, err = deleteSnapshot(snapshots, 1, 2)
	require.NoError(t, err)
	require.Len(t, snapshots.list, 1)
}
