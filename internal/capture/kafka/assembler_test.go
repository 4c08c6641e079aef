package kafka

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The tests of this file follow the commit of transaction 5 at position 50 with transaction 7.
var afterTransaction5 = sourcePositions{Applied: 50, AppliedID: "5", Snapshot: 40}

func newTransactionLog(changeCount int64) []change {
	end := newEnd(200)
	end.transactionID = "7"
	end.changeCounts[0] = changeCount
	return []change{{kind: beginKind, transactionID: "7"}, end}
}

func newRowChange(number int64, logPosition uint64) change {
	return change{kind: transactionKind, transactionID: "7", previousCommit: 50, number: number, logPosition: logPosition}
}

func TestChangeThatDisagreesWithTheOthersIsNotDropped(t *testing.T) {
	const stop = "^stopped: .*disagrees with"
	for name, test := range map[string]struct {
		last     change
		expected string
	}{
		"repetition":        {newRowChange(1, 101), "^commit$"},
		"beyond the count":  {newRowChange(3, 103), stop},
		"reuse of a number": {newRowChange(2, 103), stop},
	} {
		table := []change{newRowChange(1, 101), newRowChange(2, 102), test.last}
		require.Regexp(t, test.expected, runSequencer(afterTransaction5, nil, newTransactionLog(2), table), name)
	}
	reversed := []change{newRowChange(1, 102), newRowChange(2, 101)}
	require.Regexp(t, stop, runSequencer(afterTransaction5, nil, newTransactionLog(2), reversed))
}

func TestUpdateOfAPrimaryKeyNeedsBothRecords(t *testing.T) {
	for secondPosition, expected := range map[uint64]string{101: "^commit$", 102: "^stopped: .*without its new row"} {
		table := []change{newRowChange(1, 101), newRowChange(2, secondPosition)}
		table[0].half = deleteHalf
		table[1].half = createHalf
		require.Regexp(t, expected, runSequencer(afterTransaction5, nil, newTransactionLog(2), table))
	}
}

func TestSecondEndOfTheAppliedTransactionIsDropped(t *testing.T) {
	repeated := newEnd(60)
	repeated.transactionID = "5"
	repeated.changeCounts[0] = 1
	log := append([]change{{kind: resumeKind, readTime: 1}, repeated}, newTransactionLog(0)...)
	require.Equal(t, "commit", runSequencer(afterTransaction5, nil, log, nil))
	// The checkpoints of earlier versions have no id.
	require.Equal(t, "commit", runSequencer(sourcePositions{Applied: 50, Snapshot: 40}, nil, log, nil))
}

func TestRowMustKeepTheColumnsOfEarlierRows(t *testing.T) {
	saved := afterTransaction5
	saved.ColumnsByTopic = map[string][]string{"devices": {"id", "fee"}}
	row := newRowChange(1, 101)
	row.columns = []string{"id", "plan", "fee"}
	require.Equal(t, "commit", runSequencer(saved, nil, newTransactionLog(1), []change{row}))
	row.columns = []string{"id", "plan"}
	require.Regexp(t, `^stopped: .*lacks column "fee"`, runSequencer(saved, nil, newTransactionLog(1), []change{row}))
}

func TestUnmappedTableNeedsACatalog(t *testing.T) {
	log := newTransactionLog(0)
	log[1].unmappedTables = []string{"public.devices_1"}
	require.Contains(t, runSequencer(afterTransaction5, nil, log, nil), "public.devices_1, which may be a partition")
}

func TestDeleteOfDefaultsIsAppliedIfTheCatalogShowsTheFullIdentity(t *testing.T) {
	row := newRowChange(1, 101)
	row.needsFullIdentity = true
	row.err = errNoItem
	for name, test := range map[string]struct {
		identity               string
		isAltered, isCommitted bool
	}{"default": {"d", false, false}, "full": {"f", false, true}, "full only since the delete": {"f", true, false}} {
		saved := afterTransaction5
		saved.Catalog = catalogState{
			Position: 300, VerifiedCommit: 200, last: &sourceCatalog{tables: []catalogTable{{members: []*relation{{identity: test.identity}}}}},
			ChecksByTopic: [2]map[string]recordChecks{nil, {"devices": {MayHaveHadOtherIdentity: test.isAltered}}},
		}
		require.Equal(t, test.isCommitted, runSequencer(saved, nil, newTransactionLog(1), []change{row}) == "commit", name)
	}
}

// K1785
func TestRowMustKeepTheColumnsThatTheCheckpointHasADigestOf(t *testing.T) {
	saved := afterTransaction5
	saved.ColumnDigestByTopic = map[string]uint32{"devices": hashPrefixes([]string{"id", "fee"})[2]}
	for columns, expected := range map[string]string{"id fee": "^commit", "id fee plan": "^commit", "id": "lacks a column", "id plan": "lacks a column"} {
		row := newRowChange(1, 101)
		row.columns = strings.Fields(columns)
		require.Regexp(t, expected, runSequencer(saved, nil, newTransactionLog(1), []change{row}), columns)
	}
}

func TestResumedTransactionNeedsItsChangesFromBeforeThePreviousCommit(t *testing.T) {
	const stop = "^stopped: .*may have skipped"
	for name, test := range map[string]struct {
		changeCount int64
		table       []change
		expected    string
	}{
		"continued":      {2, []change{newRowChange(1, 45), newRowChange(2, 60)}, "^commit$"},
		"all skipped":    {0, nil, stop},
		"start skipped":  {1, []change{newRowChange(1, 60)}, stop},
		"middle skipped": {1, []change{newRowChange(1, 45), newRowChange(1, 60)}, stop},
		"rest skipped":   {0, []change{newRowChange(1, 45)}, stop},
	} {
		log := slices.Insert(newTransactionLog(test.changeCount), 1, change{kind: resumeKind, readTime: 1})
		log[0].logPosition = 45
		require.Regexp(t, test.expected, runSequencer(afterTransaction5, nil, log, test.table), name)
	}
}
