package outbox

import (
	"strings"
	"testing"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestStatusShowsAGapUntilEveryShardHasALaterBackup(t *testing.T) {
	a := startArchiveTest(t, singleNode)
	getLocationError := func() string {
		return requireCall(a.testCluster, testClient.GetOutboxStatus, &genpinv1.GetOutboxStatusRequest{}).BackupLocationError
	}
	a.appendTransactions(40)
	a.trimLogs()
	a.replaceLink(t.TempDir())
	a.markLocation()
	a.waitUntil("status shows the gap", func() bool {
		a.appendTransactions(1)
		return strings.Contains(getLocationError(), "lacks generation")
	})
	a.writeBackups(a.historyID, a.appendTransactions(1))
	a.waitUntil("status shows no gap", func() bool { return getLocationError() == "" })
}
