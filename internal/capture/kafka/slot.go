package kafka

import (
	"fmt"
	"slices"
)

// maxSlotStateLength bounds each list of a slotState.
const maxSlotStateLength = 16

// slotState finds a replication slot that was advanced while the connector was stopped. The connector confirms only the
// positions of commits that it has written. So no heartbeat may show the slot between the commit that the connector has
// resumed from and its next one. Either of the two facts can arrive first.
type slotState struct {
	// Positions has the slot's positions in the consumed heartbeats that were ahead of the applied commit.
	Positions []uint64 `json:"positions,omitempty"`
	// Gaps has the two commits of each restart, until the slot has passed them.
	Gaps [][2]uint64 `json:"gaps,omitempty"`
	// HasLooseMessages is set once a logical message outside any transaction was seen. The connector treats it as a commit.
	HasLooseMessages bool `json:"has_loose_messages,omitzero"`
}

// resumedTransaction is the first transaction that a run of the connector has begun.
type resumedTransaction struct {
	id string
	// previousCommit is the highest of its changes so far, or 0.
	previousCommit uint64
	followsLostEnd bool
}

// addPosition takes the slot's position in a heartbeat.
func (s *slotState) addPosition(position, applied uint64) error {
	for _, gap := range s.Gaps {
		if err := checkGap(gap, position); err != nil {
			return err
		}
	}
	s.Gaps = slices.DeleteFunc(slices.Clone(s.Gaps), func(gap [2]uint64) bool { return gap[1] <= position })
	s.Positions = slices.DeleteFunc(slices.Clone(s.Positions), func(other uint64) bool { return other <= applied || other == position })
	if position > applied && len(s.Positions) < maxSlotStateLength {
		s.Positions = append(s.Positions, position)
	}
	return nil
}

// addRestart takes the first transaction of a run, which has committed at commit, and follows applied in the topic.
func (s *slotState) addRestart(resumed resumedTransaction, applied, commit uint64) error {
	// Only a change has the previous commit. That may be one without an END.
	if resumed.previousCommit == 0 && (resumed.followsLostEnd || s.HasLooseMessages) {
		return nil
	}
	gap := [2]uint64{max(applied, resumed.previousCommit), commit}
	for _, position := range s.Positions {
		if err := checkGap(gap, position); err != nil {
			return err
		}
	}
	s.Gaps = append(slices.Clip(s.Gaps[max(len(s.Gaps)+1-maxSlotStateLength, 0):]), gap)
	return nil
}

func checkGap(gap [2]uint64, slotPosition uint64) error {
	if slotPosition <= gap[0] || slotPosition >= gap[1] {
		return nil
	}
	return fmt.Errorf("the connector's slot was advanced to position %d, so the commits after position %d may be lost; "+
		"leave the slot to the connector, with lsn.flush.mode=connector", slotPosition, gap[0])
}
