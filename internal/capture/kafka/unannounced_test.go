package kafka

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newUnannouncedRow returns a row of the snapshot at logPosition, whose transaction has the id logPosition + 9.
func newUnannouncedRow(row, logPosition uint64, isLastRow bool) change {
	read := newSnapshotRecord(row, logPosition, snapshotTime+1000*int64(row))
	read.xid, read.isLastRow, read.commitTime = uint32(logPosition+9), isLastRow, time.Unix(60, 0)
	return read
}

func newHeartbeatEnd(logPosition uint64) change {
	end := newEnd(logPosition)
	end.hasMessages = true
	return end
}

// K1342
func TestUnannouncedSnapshotIsPublishedOnlyIfItsRecordsProveIt(t *testing.T) {
	const (
		committed  = "^commit$"
		incomplete = "^waiting for the last row .*notification.enabled.channels=sink"
		refused    = "^stopped: .*notification.enabled.channels=sink"
	)
	first, last := newUnannouncedRow(1, 100, false), newUnannouncedRow(2, 100, true)
	later := change{kind: transactionKind, previousCommit: 500}
	next, duringReads := newHeartbeatEnd(110), newEnd(150)
	duringReads.commitTime = first.commitTime.Add(time.Second / 2)
	for name, test := range map[string]struct {
		log, table []change
		expected   string
	}{
		"whole":                      {[]change{next}, []change{first, last}, committed},
		"repeated batch":             {[]change{next}, []change{first, first, last, last}, committed},
		"change after the rows":      {[]change{next}, []change{first, later}, committed},
		"commit during the reads":    {[]change{duringReads, newEnd(160)}, []change{first, last}, committed},
		"only that commit":           {[]change{duringReads}, []change{first, last}, "^waiting for a current transaction"},
		"no row yet":                 {[]change{next}, nil, incomplete},
		"no last row":                {[]change{next}, []change{first}, incomplete},
		"change without a snapshot":  {[]change{next}, []change{later}, refused},
		"id for a delayed snapshot":  {[]change{newHeartbeatEnd(111)}, []change{first, last}, refused},
		"long transaction":           {[]change{newEnd(110)}, []change{first, last}, refused},
		"after an interrupted one":   {[]change{next}, []change{newUnannouncedRow(1, 90, false), first, last}, committed},
		"incomplete second snapshot": {[]change{next, newHeartbeatEnd(210)}, []change{first, last, newUnannouncedRow(1, 200, false)}, incomplete},
		"whole second snapshot":      {[]change{next, newHeartbeatEnd(210)}, []change{first, newUnannouncedRow(1, 200, true)}, committed},
		"restored database":          {[]change{next}, []change{first, last, newUnannouncedRow(1, 90, true)}, refused},
	} {
		require.Regexp(t, test.expected, runSequencer(sourcePositions{}, nil, test.log, test.table), name)
	}
	for name, edit := range map[string]func(*transactionSequencer){
		"lost records":   func(s *transactionSequencer) { s.tables[0].partitions[0].hasLostRecords = true },
		"two partitions": func(s *transactionSequencer) { s.tables[0].addPartition(position{}) },
	} {
		require.Regexp(t, refused, runEditedSequencer(sourcePositions{}, nil, []change{next}, []change{first, last}, edit), name)
	}
}

// K1342
func TestHeartbeatWithoutACatalogShowsASnapshotWhoseRecordsAreDelayed(t *testing.T) {
	end := newHeartbeatEnd(200)
	for previousCommit, isResumed := range map[string]bool{`\"100\"`: true, "null": false} {
		f := newCatalogFixture(t)
		require.False(t, f.isVerified(&end), "the message is delayed too")
		f.addMessage(fmt.Sprintf(`{"source": {"lsn": 190, "txId": 7, "sequence": "[%s,\"190\"]"}, "message": {"prefix": "genpin", "content": ""}}`,
			previousCommit))
		if err := f.consumeCatalogs(); isResumed {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "notification.enabled.channels=sink")
		}
		require.Equal(t, isResumed, f.isVerified(&end))
	}
}

// K1338
func TestRepeatedBeginSeparatesTheNumberingsWithoutANotification(t *testing.T) {
	newChange := func(logPosition uint64, sendTime int64) change {
		return change{kind: transactionKind, transactionID: "200", number: 1, previousCommit: 50, logPosition: logPosition, sendTime: sendTime}
	}
	end := newEnd(200)
	end.changeCounts[0] = 1
	log := []change{{kind: beginKind, transactionID: "200", sendTime: 10}, {kind: beginKind, transactionID: "200", sendTime: 20}, end}
	saved := sourcePositions{Applied: 50, AppliedID: "50", Snapshot: 40}
	require.Contains(t, runSequencer(saved, nil, log, []change{newChange(60, 11)}), "waiting for change 1")
	require.Equal(t, "commit", runSequencer(saved, nil, log, []change{newChange(60, 11), newChange(70, 21)}))
}
