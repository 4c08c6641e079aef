package kafka

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each test of this file is expected to fail, and is skipped if it does.

// K1992, if no heartbeat has committed within snapshotMargin of the snapshot's end.
func TestSnapshotWaitsForTheFirstCatalog(t *testing.T) {
	newest := &manifest{startTime: snapshotTime, endTime: snapshotTime, rowCounts: []int{1}}
	log := []change{{kind: startKind, readTime: snapshotTime}, newEnd(200)}
	if runSequencer(sourcePositions{}, newest, log, []change{newSnapshotRecord(1, snapshotPosition, snapshotTime)}) == "commit" {
		t.Skip("expected failure: the snapshot is published before a catalog can show the DDL during it")
	}
}

// K1722
func TestMaintenanceThatLooksLikeALossStopsNothing(t *testing.T) {
	const (
		withTwoPartitions = withEmptyPartition + "CREATE TABLE d2 PARTITION OF d FOR VALUES IN (2)"
		withAddedColumn   = createTable + publishAll + "\nALTER TABLE d ADD fee int DEFAULT 12; ALTER TABLE d ALTER fee DROP DEFAULT"
	)
	h := startHeartbeats(t)
	var refused []string
	for _, test := range []struct{ setup, change string }{
		{withTwoPartitions, "INSERT INTO d VALUES (2); DROP TABLE d1"},
		{withEmptyPartition + insertRow, "VACUUM FULL d1"},
		{withAddedColumn, "VACUUM FULL d"},
	} {
		if f, err := h.runChange(test.setup, test.change); err != nil || f.checkChange(0, &change{isInsert: true}) != nil {
			refused = append(refused, test.change)
		}
	}
	if len(refused) > 0 {
		t.Skipf("expected failure: capture stops after %q", refused)
	}
}

// K1921
func TestDDLThatIsRunningAtASnapshotWithAnExistingSlotStopsCapture(t *testing.T) {
	h := startHeartbeats(t)
	f := h.reset(createTable + publishAll)
	h.execute("SELECT pg_create_logical_replication_slot('debezium', 'pgoutput')")
	// The snapshot's transaction gets a later id, and does not see the rename.
	h.execute("BEGIN; ALTER TYPE state RENAME VALUE 'a' TO 'c'")
	f.positions.Catalog.Snapshot.XID = h.assignXID() + 1
	h.execute("COMMIT")
	require.GreaterOrEqual(t, h.assignXID(), f.positions.Catalog.Snapshot.XID)
	if h.addHeartbeat(f) == nil {
		t.Skip("expected failure: capture continues with the old label")
	}
}

// K1610
func TestResumedTransactionWhoseEarlierChangesAreUnmappedStopsNothing(t *testing.T) {
	log := slices.Insert(newTransactionLog(1), 1, change{kind: resumeKind, readTime: 1})
	log[0].logPosition = 45
	if result := runSequencer(afterTransaction5, nil, log, []change{newRowChange(1, 60)}); result != "commit" {
		require.Contains(t, result, "may have skipped")
		t.Skip("expected failure: capture has stopped")
	}
}

// K1350
func TestClockThatIsAheadByLessThanTheConnectorsDelayProvesNoLaterMarker(t *testing.T) {
	const lead, delay = 300 * time.Millisecond, 400 * time.Millisecond
	markerTime := time.Unix(1000, 0)
	trueCommitTime := markerTime.Add(-100 * time.Millisecond)
	s := &transactionSequencer{}
	s.setLastEnd(&change{next: position{offset: 1}, commitTime: trueCommitTime.Add(lead), clockLead: lead - delay})
	if s.isProven(&barrier{time: markerTime, topics: []listedTopic{{endOffsets: []int64{0}}}}) {
		t.Skip("expected failure: a commit before the marker proves it")
	}
}
