package replication

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// deliverMessages exchanges the messages of members until none is left.
func deliverMessages(members []*member) {
	for isPending := true; isPending; {
		isPending = false
		for _, sender := range members {
			outgoing := sender.outgoing
			sender.outgoing = nil
			for _, sent := range outgoing {
				isPending = true
				members[sent.to-1].receive(sent)
			}
		}
	}
}

func startServingMembers(t *testing.T) (members []*member) {
	s := newSimulation(1, 3, true)
	s.runUntilAllApply(5)
	for _, n := range s.nodes {
		require.True(t, n.member.isServing())
		members = append(members, n.member)
	}
	return members
}

func TestOnlyOneOfTwoDamagedMembersBeginsARepair(t *testing.T) {
	for _, order := range [][2]int{{0, 1}, {1, 0}} {
		for _, overlap := range []string{"requests", "responses", "decision"} {
			t.Run(fmt.Sprint(order, overlap), func(t *testing.T) {
				members := startServingMembers(t)
				first, second := members[order[0]], members[order[1]]
				first.beginRepairProbe()
				if overlap != "requests" {
					deliverMessages(members)
				}
				isFirstRepairing := overlap == "decision" && first.endRepairProbe()
				second.beginRepairProbe()
				deliverMessages(members)
				isFirstRepairing = isFirstRepairing || first.endRepairProbe()
				require.NotEqual(t, isFirstRepairing, second.endRepairProbe())
			})
		}
	}
}

func TestResponseToAnEarlierProbeAllowsNoRepair(t *testing.T) {
	members := startServingMembers(t)
	m := members[0]
	m.beginRepairProbe()
	delayed := m.outgoing
	require.False(t, m.endRepairProbe())
	m.outgoing = nil
	m.beginRepairProbe()
	m.outgoing = delayed
	deliverMessages(members)
	require.False(t, m.endRepairProbe())
}
