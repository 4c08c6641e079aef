package kafka

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runLog gives a fixture's sequencer the changes of its table and of the transaction topic, and returns the cause of its stop.
func (f *catalogFixture) runLog(rows, boundaries []change) error {
	for p, changes := range map[*partition][]change{f.tables[0].partitions[0]: rows, f.log: boundaries} {
		for _, added := range changes {
			added.next.offset = p.fetchedOffset + 1
			p.push([]change{added})
		}
		p.endOffset = p.fetchedOffset
	}
	for {
		if next := f.advance(); next.kind == waitStep || next.err != nil {
			return next.err
		}
	}
}

// K1090: the commit at 100 is applied, and the connector's next run begins with the one at 200.
func TestSlotBetweenTwoRunsOfTheConnectorStopsCapture(t *testing.T) {
	for name, test := range map[string]struct {
		slotPosition, previousCommit         uint64
		hasLostEnd, hasLooseMessage, isAhead bool
	}{
		"at the applied commit":    {slotPosition: 100, previousCommit: 100},
		"at the next commit":       {slotPosition: 200, previousCommit: 100},
		"advanced":                 {slotPosition: 150, previousCommit: 100, isAhead: true},
		"advanced, no mapped row":  {slotPosition: 150, isAhead: true},
		"at a lost END":            {slotPosition: 150, previousCommit: 150, hasLostEnd: true},
		"lost END, no mapped row":  {slotPosition: 150, hasLostEnd: true},
		"past an open transaction": {slotPosition: 150, previousCommit: 100, hasLostEnd: true, isAhead: true},
		"at a message":             {slotPosition: 150, previousCommit: 150, hasLooseMessage: true},
		"message, no mapped row":   {slotPosition: 150, hasLooseMessage: true},
	} {
		// The heartbeats that verify the commit can be those of the previous run.
		for _, isLate := range []bool{false, true} {
			f := newCatalogFixture(t)
			f.tables[0].addPartition(position{})
			logTopic := &topic{}
			logTopic.addPartition(position{})
			f.log = logTopic.partitions[0]
			if test.hasLooseMessage {
				f.addMessage(`{"source": {"lsn": 150, "txId": null}, "message": {"prefix": "audit", "content": ""}}`)
			}
			if test.hasLostEnd {
				f.positions.Unended = []string{"lost"}
			}
			slotField := fmt.Sprint(`"slot": `, test.slotPosition)
			if !isLate {
				f.otherFields = slotField
			}
			require.NoError(t, f.addHeartbeat(200, true, plainTable))
			require.NoError(t, f.addHeartbeat(210, true, plainTable))
			var rows []change
			if test.previousCommit != 0 {
				rows = []change{{kind: transactionKind, transactionID: "next", previousCommit: test.previousCommit, number: 1, logPosition: 190}}
			}
			err := f.runLog(rows, []change{
				{kind: resumeKind, readTime: 1},
				{kind: beginKind, transactionID: "next", logPosition: 190},
				{kind: endKind, transactionID: "next", logPosition: 200, changeCounts: []int64{int64(len(rows))}},
			})
			if isLate || !test.isAhead {
				require.NoError(t, err, name)
				require.EqualValues(t, 200, f.positions.Applied, name)
			}
			if isLate {
				f.positions.Applied, f.otherFields = 300, slotField
				err = f.addHeartbeat(300, true, plainTable)
			}
			require.Equal(t, test.isAhead, err != nil && strings.Contains(err.Error(), "slot was advanced to position 150"), "%s: %v", name, err)
		}
	}
}

func TestSlotStateIsBounded(t *testing.T) {
	var state slotState
	for commit := uint64(10); commit < 1000; commit += 10 {
		require.NoError(t, state.addRestart(resumedTransaction{}, commit-10, commit))
		require.NoError(t, state.addPosition(0, commit))
	}
	require.Len(t, state.Gaps, maxSlotStateLength)
	for position := uint64(1000); position < 2000; position++ {
		require.NoError(t, state.addPosition(position, 0))
	}
	require.Empty(t, state.Gaps)
	require.Len(t, state.Positions, maxSlotStateLength)
}
