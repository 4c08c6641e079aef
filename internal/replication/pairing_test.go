package replication

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const (
	forever = 1 << 30
	// pairingSteps suffices for two members to pair.
	pairingSteps = 2 * defaultSilenceTicks * stepsPerTick
)

func (s *simulation) runSteps(count int) {
	for range count {
		s.runStep()
	}
}

// isolateNode cuts n off until step endStep. Its packets are lost or held until then.
func (s *simulation) isolateNode(n *simulatedNode, endStep int) {
	for _, peer := range s.voters {
		s.blockedUntil[[2]uint64{n.id, peer}] = endStep
		s.blockedUntil[[2]uint64{peer, n.id}] = endStep
	}
}

func (s *simulation) requireProgress(t *testing.T, nodes ...*simulatedNode) {
	t.Helper()
	index := s.maxCommitIndex + 10
	s.runSteps(pairingSteps / 4)
	for _, n := range nodes {
		require.Greater(t, n.applied.index, index, "member %d", n.id)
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
		s.runSteps(pairingSteps)
		for _, restarted := range [][]*simulatedNode{{b}, {a}, {a, b}, {b}} {
			for _, n := range restarted {
				s.crashNode(n, s.step+20*int(n.id))
			}
			s.requireProgress(t, a, b)
		}
	})
}

func TestDiskFromBeforeThePairingLosesNothing(t *testing.T) {
	runForEachRole(t, func(t *testing.T, s *simulation, a, b, c *simulatedNode) {
		oldDisk := b.fs.CrashClone(vfs.CrashCloneCfg{})
		s.isolateNode(c, forever)
		s.runSteps(pairingSteps)
		s.crashNode(b, s.step+1)
		b.fs = oldDisk
		s.requireProgress(t, a, b)

		// Had b forgotten its guarantor, it would now commit with c, and a's guarantee would be false.
		s.isolateNode(c, 0)
		s.isolateNode(a, s.step+2*pairingSteps)
		s.runSteps(10)
		commitIndex := s.maxCommitIndex
		s.runSteps(pairingSteps)
		require.Equal(t, commitIndex, s.maxCommitIndex)
		require.Equal(t, []uint64{a.id}, b.member.listAwaitedPeers())

		s.runUntilAllApply(commitIndex + 10)
		s.runSteps(pairingSteps / 4)
		for _, n := range s.nodes {
			require.Zero(t, n.disk.pairing, "member %d", n.id)
		}
	})
}

func TestDiskFromAnEndedPairingIsNotTrusted(t *testing.T) {
	runForEachRole(t, func(t *testing.T, s *simulation, a, b, c *simulatedNode) {
		s.crashNode(c, s.step+pairingSteps+1)
		s.runSteps(pairingSteps)
		pairedDisk := a.fs.CrashClone(vfs.CrashCloneCfg{})
		s.requireProgress(t, a, b, c)

		// Only a and c have these entries, and a's old disk claims to have all that it and b need.
		s.isolateNode(b, s.step+pairingSteps/4)
		s.requireProgress(t, a, c)
		s.crashNode(c, s.step+pairingSteps)
		s.crashNode(b, s.step+1)
		s.crashNode(a, s.step+1)
		a.fs = pairedDisk
		s.runSteps(pairingSteps / 2)
		require.False(t, a.member.isServing() || b.member.isServing())
		s.runUntilAllApply(s.maxCommitIndex + 10)
	})
}

func TestSkippingALostMemberEndsBothWaits(t *testing.T) {
	runForEachRole(t, func(t *testing.T, s *simulation, a, b, c *simulatedNode) {
		// b restarts before a can know that b has committed nothing with c.
		s.isolateNode(c, forever)
		s.crashNode(b, s.step+1)
		s.runSteps(pairingSteps)
		require.Equal(t, []uint64{c.id}, b.member.listAwaitedPeers())
		require.False(t, b.member.canSkipPeer(a.id))
		require.True(t, b.member.canSkipPeer(c.id))
		b.member.skipPeer(c.id)
		s.runSteps(pairingSteps)
		s.requireProgress(t, a, b)

		// b's guarantor is lost before c returns.
		s.crashNode(a, forever)
		s.isolateNode(c, 0)
		s.runSteps(pairingSteps)
		require.True(t, b.member.canSkipPeer(a.id))
		b.member.skipPeer(a.id)
		s.requireProgress(t, b, c)
	})
}

// a and b have the same logs in both runs, and only the first may go on without c. See journal/bugs/bug-K25-restart-while-a-member-is-lost.md.
func TestRestartBeforeThePairingCannotDetectAnOldDisk(t *testing.T) {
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
		for _, own := range []report{a.member.getReport(b.id), b.member.getReport(a.id)} {
			own.incarnation = 0 // It is random.
			reports = append(reports, own)
		}
		s.runSteps(pairingSteps)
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

// answerPoll gives m the response of a dependent with id 2 to a new poll.
func answerPoll(m *member, dependentReport report) {
	nonce := m.pairing.nextNonce
	m.pairing.pollPeer(2, 1)
	dependentReport.isDependent = true
	m.receive(message{from: 2, kind: kindPairingResponse, nonce: nonce, report: dependentReport})
	m.pairing.guaranteeIfCaughtUp(2)
}

// A dependent that voted for the lost member would vote again in that term, if it took a lower one from its guarantor.
func TestGuaranteeWaitsForTheTermOfTheDependentsVote(t *testing.T) {
	s := newSimulation(1, 3, true)
	s.runUntilAllApply(5)
	m := s.nodes[0].member
	answerPoll(m, report{term: m.log.hardState.term + 1})
	require.Zero(t, m.pairing.stored.dependents)
	m.log.hardState.term++
	m.pairing.guaranteeIfCaughtUp(2)
	require.True(t, m.pairing.stored.dependents.contains(2))
}

// The new incarnation may have an old disk, and is told that it has no guarantor.
func TestRestartOfTheDependentCancelsAPendingGuarantee(t *testing.T) {
	s := newSimulation(1, 3, true)
	s.runUntilAllApply(5)
	m := s.nodes[0].member
	answerPoll(m, report{term: m.log.hardState.term + 1})
	m.receive(message{from: 2, kind: kindReportRequest, nonce: 1, report: report{incarnation: 7}})
	m.log.hardState.term++
	m.pairing.guaranteeIfCaughtUp(2)
	require.Zero(t, m.pairing.stored.dependents)
}
