package replication

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// growGroup adds members until the group has size.
func (s *simulation) growGroup(size uint64) {
	for id := uint64(len(s.nodes)) + 1; id <= size; id++ {
		s.applyChange(id, nil)
		s.runUntilAllVote()
	}
}

func TestColdStartWritesNothingBeforeTheViewIsConfirmed(t *testing.T) {
	s := newSimulation(1, 1, true)
	s.runUntilAllApply(10)
	old := s.copyDisks()
	s.growGroup(3)
	founder := s.nodes[0]
	s.attachDisk(founder, old)
	founder.view = s.initialView
	s.startNode(founder)
	for range demotionSteps {
		founder.member.tick()
		require.Empty(t, founder.member.beginWrite())
	}
	s.runUntilAllApply(s.maxCommitIndex + 10)
}

// The founders get a confirmation from a witness that has missed the growth, and commit entries of their own.
func TestFoundersCannotOutvoteTheMembersThatHaveJoined(t *testing.T) {
	for founderCount, size := range map[int]uint64{1: 3, 2: 5, 3: 7} {
		s := newSimulation(1, founderCount, true)
		s.runUntilAllApply(10)
		old := s.copyDisks()
		s.growGroup(size)
		founders, others := s.nodes[:founderCount], s.nodes[founderCount:]
		current := s.view
		s.view = s.initialView
		s.hasSeveralHistories = true
		for _, n := range founders {
			s.attachDisk(n, old)
			n.view = s.initialView
		}
		for _, n := range others {
			s.crashNode(n, s.step+settleSteps+1)
		}
		s.runSteps(settleSteps)
		require.True(t, founders[0].member.isServing())

		s.view = current
		s.runSteps(demotionSteps)
		for _, n := range s.nodes {
			require.Equal(t, n.id > uint64(founderCount), n.member.isServing(), "member %d of %d", n.id, size)
		}
	}
}

func TestSoleMemberResumesFromADiskThatNamesRemovedVoters(t *testing.T) {
	// The disk is copied at each stage of the removals.
	for copyStep := range 60 {
		s := newSimulation(1, 3, true)
		s.runUntilAllApply(10)
		s.applyChange(0, s.nodes[2])
		s.applyChange(0, s.nodes[1])
		s.runSteps(copyStep)
		disk := s.nodes[0].fs.CrashClone(vfs.CrashCloneCfg{})
		s.runUntilAllVote()
		s.hasSeveralHistories = true
		s.crashNode(s.nodes[0], s.step+1)
		s.nodes[0].fs = disk
		s.runUntilAllApply(s.maxCommitIndex + 10)
		require.Equal(t, newMemberSet(1), s.nodes[0].disk.configurations.getLatest().voters)
	}
}
