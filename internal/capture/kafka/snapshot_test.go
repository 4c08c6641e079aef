package kafka

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The snapshot of these tests has two rows, and follows a commit at position 50.
const (
	snapshotPosition = 100
	snapshotTime     = 1000
)

func newSnapshotRecord(row, logPosition uint64, readTime int64) change {
	return change{kind: snapshotKind, logPosition: logPosition, readTime: readTime, valueDigest: [2]uint64{7, row << 1}}
}

func newEnd(logPosition uint64) change {
	return change{
		kind: endKind, transactionID: fmt.Sprint(logPosition), logPosition: logPosition, changeCounts: []int64{0},
		commitTime: time.Unix(3600, 0),
	}
}

// runSequencer returns "commit" at the first unit, or else why there is none.
func runSequencer(saved sourcePositions, newest *manifest, logChanges, tableChanges []change) string {
	return runEditedSequencer(saved, newest, logChanges, tableChanges, func(*transactionSequencer) {})
}

// runEditedSequencer calls edit for the sequencer of each attempt.
func runEditedSequencer(saved sourcePositions, newest *manifest, logChanges, tableChanges []change, edit func(*transactionSequencer)) string {
	newTopic := func(name string, changes []change) *topic {
		t := &topic{name: name}
		t.addPartition(position{})
		for index, queued := range changes {
			queued.next.offset = int64(index + 1)
			t.partitions[0].push([]change{queued})
		}
		t.partitions[0].endOffset = int64(len(changes))
		return t
	}
	log := newTopic("shop.transaction", logChanges).partitions[0]
	s := newTransactionSequencer([]*topic{newTopic("devices", tableChanges)}, log, &topic{}, saved, newest)
	defer s.releaseSnapshot()
	s.scan.endOffset = log.endOffset
	edit(s)
	for {
		switch s.getNextStep().kind {
		case applyStep:
		case commitStep:
			return "commit"
		case restartStep:
			return runEditedSequencer(saved, &s.scan.newest, logChanges, tableChanges, edit)
		default:
			return s.describeWait()
		}
	}
}

func TestSnapshotNeedsEachOfItsOwnRows(t *testing.T) {
	first := newSnapshotRecord(1, snapshotPosition, snapshotTime)
	const incomplete = "topic devices has 1 of 2 rows"
	for name, test := range map[string]struct {
		second   change
		expected string
	}{
		"other row":            {newSnapshotRecord(2, snapshotPosition, snapshotTime+1), "^commit$"},
		"repeated row":         {first, incomplete},
		"compacted row":        {change{kind: transactionKind, previousCommit: 200}, incomplete},
		"earlier time":         {newSnapshotRecord(2, snapshotPosition, snapshotTime-1), incomplete},
		"later time":           {newSnapshotRecord(2, snapshotPosition, snapshotTime+2), incomplete},
		"before the last END":  {newSnapshotRecord(2, 49, snapshotTime), incomplete},
		"after the first END":  {newSnapshotRecord(2, 200, snapshotTime), incomplete},
		"overlapping snapshot": {newSnapshotRecord(2, 99, snapshotTime), "^stopped: .*synchronize the clocks"},
	} {
		newest := &manifest{offset: 1, startTime: snapshotTime, endTime: snapshotTime + 1, rowCounts: []int{2}}
		log := []change{newEnd(50), {kind: startKind, readTime: snapshotTime}, newEnd(200)}
		require.Regexp(t, test.expected, runSequencer(sourcePositions{}, newest, log, []change{first, test.second}), name)
	}
}

func TestSnapshotOfARestoredDatabaseReplacesTheOldHistory(t *testing.T) {
	newest := &manifest{offset: 1, startTime: snapshotTime, endTime: snapshotTime, rowCounts: []int{1}}
	log := []change{newEnd(300), {kind: startKind, readTime: snapshotTime}, newEnd(200)}
	old := []change{newSnapshotRecord(1, 250, 1), {kind: transactionKind, previousCommit: 260, readTime: 2}}
	require.Contains(t, runSequencer(sourcePositions{}, newest, log, old), "has 0 of 1 rows")
	table := append(old, newSnapshotRecord(1, snapshotPosition, snapshotTime))
	require.Equal(t, "commit", runSequencer(sourcePositions{}, newest, log, table))
}

func TestSnapshotEndsAfterItsReadsByTheDatabasesClock(t *testing.T) {
	newest := &manifest{startTime: snapshotTime, endTime: snapshotTime + 10_000, rowCounts: []int{1}}
	end := newEnd(200)
	for age, isCommitted := range map[time.Duration]bool{9 * time.Second: false, time.Minute: true} {
		row := newSnapshotRecord(1, snapshotPosition, snapshotTime)
		row.commitTime = end.commitTime.Add(-age)
		result := runSequencer(sourcePositions{}, newest, []change{{kind: startKind, readTime: snapshotTime}, end}, []change{row})
		require.Equal(t, isCommitted, result == "commit", result)
	}
}

// K1992
func TestSnapshotIsNotPublishedBeforeTheFirstHeartbeat(t *testing.T) {
	newest := &manifest{startTime: snapshotTime, endTime: snapshotTime, rowCounts: []int{1}}
	start, rows := change{kind: startKind, readTime: snapshotTime}, []change{newSnapshotRecord(1, snapshotPosition, snapshotTime)}
	end := newEnd(200)
	for age, isCommitted := range map[time.Duration]bool{-time.Minute: false, 0: false, time.Minute: true} {
		completed := change{kind: notificationKind, readTime: end.commitTime.Add(-age).UnixMilli()}
		result := runSequencer(sourcePositions{}, newest, []change{start, completed, end}, rows)
		require.Equal(t, isCommitted, result == "commit", "%v: %s", age, result)
	}

	overlapping, heartbeat := newEnd(150), newEnd(200)
	overlapping.commitTime, heartbeat.hasMessages = time.UnixMilli(snapshotTime), true
	log := []change{start, overlapping, heartbeat}
	require.Equal(t, "commit", runSequencer(sourcePositions{}, newest, log, rows), "the message topic does not exist")
	result := runEditedSequencer(sourcePositions{}, newest, log, rows, func(s *transactionSequencer) { s.messages.addPartition(position{}) })
	require.Contains(t, result, "must be allowed to read topic", "the heartbeat's message is delayed")
}

func TestConnectorThatLostItsOffsetsAndTookNoSnapshotIsRefused(t *testing.T) {
	end := newEnd(200)
	end.transactionID = "7"
	end.changeCounts[0] = 1
	for previousCommit, expected := range map[uint64]string{50: "^commit$", 0: "^stopped: .*snapshot.mode=initial"} {
		table := []change{{kind: transactionKind, transactionID: "7", number: 1, previousCommit: previousCommit}}
		log := []change{{kind: beginKind, transactionID: "7"}, end}
		require.Regexp(t, expected, runSequencer(sourcePositions{Applied: 50, Snapshot: 40}, nil, log, table))
	}
}

func TestConnectorWithoutNotificationsIsRefused(t *testing.T) {
	const refusal = "^stopped: .*notification.sink.topic.name=shop.transaction"
	// The records may still arrive.
	const incomplete = "^waiting for the last row .*notification.sink.topic.name=shop.transaction"
	log := []change{newEnd(200)}
	require.Regexp(t, incomplete, runSequencer(sourcePositions{}, nil, log, nil))
	require.Regexp(t, refusal, runSequencer(sourcePositions{}, nil, []change{{kind: resumeKind, readTime: 1}, log[0]}, nil))

	saved := sourcePositions{Applied: 50, AppliedID: "50", Snapshot: 40}
	require.Equal(t, "commit", runSequencer(saved, nil, log, nil))
	for logPosition, expected := range map[uint64]string{30: refusal, snapshotPosition: incomplete} {
		require.Regexp(t, expected, runSequencer(saved, nil, log, []change{newSnapshotRecord(1, logPosition, snapshotTime)}))
	}
}
