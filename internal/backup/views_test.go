package backup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/membership/membershippb"
)

func TestNewestIntactViewIsRead(t *testing.T) {
	runForEachBucket(t, func(t *testing.T, bucketURL string) {
		ctx := t.Context()
		record := ViewRecord{bucketURL, testShard.ClusterId}
		storeVersion := func(version uint64) error {
			view, err := membership.DecodeView(&membershippb.MembershipView{
				Version: version, HistoryId: 1, Members: []*membershippb.MembershipMember{{Id: 1, Name: "a"}},
			})
			require.NoError(t, err)
			return record.WriteViews(ctx, 1, membership.Cluster{Coordinators: view})
		}
		requireVersion := func(expected uint64) {
			t.Helper()
			views, _, err := record.ReadViews(ctx)
			require.NoError(t, err)
			require.Equal(t, expected, views[0].GetVersion())
		}
		require.ErrorIs(t, storeVersion(2), ErrUnmarked)
		requireVersion(0)

		history := openMarkedHistory(t, bucketURL, 1)
		for _, version := range []uint64{1, 10, 9} {
			require.NoError(t, storeVersion(version))
		}
		requireVersion(10)

		require.NoError(t, history.writeBytes(ctx, history.getRecordKey(fmt.Sprintf(viewKeyFormat, 0, 10)), []byte("damaged")))
		requireVersion(9)
		require.NoError(t, storeVersion(10))
		requireVersion(10)
		keys, err := history.narrow(history.getRecordKey(viewsName)).listKeys(ctx)
		require.NoError(t, err)
		require.Len(t, keys, 1)
	})
}
