package replication

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const (
	forever = 1 << 30
	// demotionSteps suffices for the demotion of a silent member.
	demotionSteps = 2 * defaultSilenceTicks * stepsPerTick
)

func (s *simulation) runSteps(count int) {
	for range count {
		s.runStep()
	}
}

// isolateNode cuts n off until step endStep. Its packets are lost or held until then.
func (s *simulation) isolateNode(n *simulatedNode, endStep int) {
	for _, peer := range s.view.ListIDs() {
		s.blockedUntil[[2]uint64{n.id, peer}] = endStep
		s.blockedUntil[[2]uint64{peer, n.id}] = endStep
	}
}

func (s *simulation) requireProgress(t *testing.T, nodes ...*simulatedNode) {
	t.Helper()
	index := s.maxCommitIndex + 10
	s.runSteps(demotionSteps / 4)
	for _, n := range nodes {
		require.Greater(t, n.applied.index, index, "member %d%s", n.id, s.describeNodes())
	}
}

// runForEachRole runs a scenario for every assignment of the members, so that each of a, b and c leads in some run.
func runForEachRole(t *testing.T, run func(t *testing.T, s *simulation, a, b, c *simulatedNode)) {
	for _, order := range []string{"012", "021", "102", "120", "201", "210"} {
		t.Run(order, func(t *testing.T) {
			s := newSimulation(1, 3, true)
			s.runUntilAllApply(10)
			run(t, s, s.nodes[order[0]-'0'], s.nodes[order[1]-'0'], s.nodes[order[2]-'0'])
		})
	}
}

func TestMembersRestartAfterTheThirdIsLost(t *testing.T) {
	runForEachRole(t, func(t *testing.T, s *simulation, a, b, c *simulatedNode) {
		s.crashNode(c, forever)
		s.runSteps(demotionSteps)
		for _, restarted := range [][]*simulatedNode{{b}, {a}, {a, b}, {b}} {
			for _, n := range restarted {
				s.crashNode(n, s.step+20*int(n.id))
			}
			s.requireProgress(t, a, b)
		}
	})
}

func TestDiskFromBeforeTheDemotionLosesNothing(t *testing.T) {
	runForEachRole(t, func(t *testing.T, s *simulation, a, b, c *simulatedNode) {
		oldDisk := b.fs.CrashClone(vfs.CrashCloneCfg{})
		s.isolateNode(c, forever)
		s.runSteps(demotionSteps)
		s.crashNode(b, s.step+1)
		b.fs = oldDisk
		s.requireProgress(t, a, b)

		// Had b forgotten the demotion, it would now commit with c, and its next recovery would not ask c.
		s.isolateNode(c, 0)
		s.isolateNode(a, s.step+2*demotionSteps)
		s.runSteps(10)
		commitIndex := s.maxCommitIndex
		s.runSteps(demotionSteps)
		require.Equal(t, commitIndex, s.maxCommitIndex)
		require.Equal(t, []uint64{a.id}, b.member.listAwaitedPeers())

		s.runUntilAllApply(commitIndex + 10)
		s.runUntilAllVote()
	})
}

func TestDiskFromAnEndedDemotionIsNotTrusted(t *testing.T) {
	runForEachRole(t, func(t *testing.T, s *simulation, a, b, c *simulatedNode) {
		s.crashNode(c, s.step+demotionSteps+1)
		s.runSteps(demotionSteps)
		demotionDisk := a.fs.CrashClone(vfs.CrashCloneCfg{})
		s.requireProgress(t, a, b, c)

		// Only a and c have these entries, and a's old disk claims to have all that it and b need.
		s.isolateNode(b, s.step+demotionSteps/4)
		s.requireProgress(t, a, c)
		s.crashNode(c, s.step+demotionSteps)
		s.crashNode(b, s.step+1)
		s.crashNode(a, s.step+1)
		a.fs = demotionDisk
		s.runSteps(demotionSteps / 2)
		require.False(t, a.member.isServing() || b.member.isServing())
		s.runUntilAllApply(s.maxCommitIndex + 10)
	})
}

func TestSkippingALostMemberEndsBothWaits(t *testing.T) {
	runForEachRole(t, func(t *testing.T, s *simulation, a, b, c *simulatedNode) {
		// b restarts before a can know that b has committed nothing with c.
		s.isolateNode(c, forever)
		s.crashNode(b, s.step+1)
		s.runSteps(demotionSteps)
		require.Equal(t, []uint64{c.id}, b.member.listAwaitedPeers())
		require.False(t, b.member.canSkipPeer(a.id))
		require.True(t, b.member.canSkipPeer(c.id))
		b.member.skipPeer(c.id)
		s.runSteps(demotionSteps)
		s.requireProgress(t, a, b)

		// The other voter is lost before c returns.
		s.crashNode(a, forever)
		s.isolateNode(c, 0)
		s.runSteps(demotionSteps)
		require.True(t, b.member.canSkipPeer(a.id))
		b.member.skipPeer(a.id)
		if c.member.canSkipPeer(a.id) {
			c.member.skipPeer(a.id)
		}
		s.requireProgress(t, b, c)
	})
}

// a and b have the same logs in both runs, and only the first may go on without c. See journal/bugs/bug-K25-restart-while-a-member-is-lost.md.
func TestRestartBeforeTheDemotionCannotDetectAnOldDisk(t *testing.T) {
	restartMember := func(hasOldDisk bool) (reports []report, skipSilentMember func()) {
		s := newSimulation(1, 3, true)
		s.runUntilAllApply(10)
		a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
		disk := b.fs.CrashClone(vfs.CrashCloneCfg{})
		a.resumeStep = forever
		if hasOldDisk {
			s.requireProgress(t, b, c)
		}
		clear(s.packets)
		s.isolateNode(c, forever)
		s.crashNode(b, s.step)
		b.fs, b.hasLostData, a.resumeStep = disk, hasOldDisk, s.step
		s.startNode(b)
		for _, own := range []report{a.member.getReportWithTerms(), b.member.getReportWithTerms()} {
			own.incarnation = 0 // It is random.
			reports = append(reports, own)
		}
		s.runSteps(demotionSteps)
		require.Equal(t, []uint64{c.id}, b.member.listAwaitedPeers())
		return reports, func() {
			b.member.skipPeer(c.id)
			s.requireProgress(t, a, b)
		}
	}
	rightDiskReports, skipWithRightDisk := restartMember(false)
	oldDiskReports, skipWithOldDisk := restartMember(true)
	require.Equal(t, rightDiskReports, oldDiskReports)
	skipWithRightDisk()
	defer func() { require.Regexp(t, "a committed entry was lost", recover()) }()
	skipWithOldDisk()
}

func TestGroupOfFiveSurvivesRestartsAfterOneIsLost(t *testing.T) {
	for lostIndex := range 5 {
		s, nodes := newGroupOfFive()
		s.crashNode(nodes[lostIndex], forever)
		others := slices.Delete(nodes, lostIndex, lostIndex+1)
		// The first restart does not wait for the demotion: three others serve, and commit it.
		s.crashNode(others[0], s.step+1)
		s.replaceDisk(others[0])
		s.runSteps(demotionSteps)
		s.requireProgress(t, others...)
		for _, restarted := range [][]*simulatedNode{others[1:2], others[2:], others} {
			for _, n := range restarted {
				s.crashNode(n, s.step+20*int(n.id))
			}
			s.requireProgress(t, others...)
		}
	}
}

func TestHandoversDoNotPostponeADemotion(t *testing.T) {
	runForEachRole(t, func(t *testing.T, s *simulation, a, b, c *simulatedNode) {
		s.crashNode(c, forever)
		for _, preferred := range []*simulatedNode{a, b, a} {
			a.member.election.preferredLeader = preferred.id
			b.member.election.preferredLeader = preferred.id
			s.runSteps(demotionSteps / 5)
			require.Same(t, preferred, s.findLeader())
		}
		require.Equal(t, newMemberSet(a.id, b.id), a.member.configuration.voters)
	})
}

func TestSecondSilentVoterIsNotDemoted(t *testing.T) {
	s, nodes := newGroupOfFive()
	s.crashNode(nodes[3], forever)
	s.crashNode(nodes[4], forever)
	s.runSteps(3 * demotionSteps)
	require.Equal(t, 4, nodes[0].member.configuration.voters.countMembers())
	s.requireProgress(t, nodes[:3]...)

	// The demoted one needs no report of the other, and then takes its place.
	demoted, lost := nodes[3], nodes[4]
	if nodes[0].member.configuration.voters.contains(demoted.id) {
		demoted, lost = lost, demoted
	}
	demoted.resumeStep = 0
	s.requireProgress(t, demoted)
	require.Equal(t, s.founding.voters.removeMember(lost.id), nodes[0].member.configuration.voters)
}

func TestNobodyIsDemotedUntilChangesAreEnabled(t *testing.T) {
	runForEachRole(t, func(t *testing.T, s *simulation, a, b, c *simulatedNode) {
		a.member.areChangesEnabled = false
		b.member.areChangesEnabled = false
		s.crashNode(c, forever)
		s.runSteps(demotionSteps)
		require.Len(t, a.disk.configurations, 1)
		require.Len(t, b.disk.configurations, 1)
	})
}

// A member of 1f8b8a7 may ignore one peer until the other has answered its poll.
func TestPollOfTheReleasedVersionIsAnsweredWithoutAGuarantee(t *testing.T) {
	s := newSimulation(1, 3, true)
	s.runUntilAllApply(5)
	m := s.nodes[0].member
	m.receive(message{from: 2, kind: kindPollRequest, nonce: 7})
	require.Equal(t, []message{{from: 1, to: 2, kind: kindPollResponse, nonce: 7, report: report{incarnation: m.incarnation}}}, m.outgoing)
}
