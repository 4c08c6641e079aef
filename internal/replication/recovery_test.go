package replication

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
)

var seedCount = flag.Uint64("seeds", 30, "number of simulation runs per group size")

// simulateSeeds returns the violations by seed.
func simulateSeeds(size int, hasRecovery bool) map[uint64]error {
	violations := map[uint64]error{}
	var mutex sync.Mutex
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := range *seedCount {
		runs.Go(func() error {
			if err := newSimulation(seed, size, hasRecovery).runWithFaults(); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				violations[seed] = err
			}
			return nil
		})
	}
	_ = runs.Wait()
	return violations
}

func TestSimulationFindsNoViolation(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			for seed, err := range simulateSeeds(size, true) {
				t.Errorf("seed %d: %v", seed, err)
			}
		})
	}
}

func TestSimulationFindsNoViolationOnFullDisks(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		s := newSimulation(seed, 3, true)
		s.variesDiskSpace = true
		if err := s.runWithFaults(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestSimulationFindsViolationsWithoutRecovery(t *testing.T) {
	for _, size := range []int{3, 5} {
		violationCount := len(simulateSeeds(size, false))
		t.Logf("%d members: %d of %d runs fail without recovery", size, violationCount, *seedCount)
		if violationCount == 0 {
			t.Errorf("%d members: the simulation does not detect the missing recovery", size)
		}
	}
}

func TestSimulationLosesDisksBeforeEveryMemberHasServed(t *testing.T) {
	t.Parallel()
	s := newSimulation(1, 3, true)
	s.replaceDisk(s.nodes[0])
	require.Equal(t, 1, s.earlyLossCount)
	s.replaceDisk(s.nodes[1])
	require.Equal(t, 1, s.earlyLossCount, "a majority must keep its disks")
	require.NoError(t, s.runWithFaults())
}

func TestSimulationIsDeterministic(t *testing.T) {
	first, second := newSimulation(1, 3, true), newSimulation(1, 3, true)
	if first.runWithFaults() != nil || second.runWithFaults() != nil || !maps.Equal(first.stateHashes, second.stateHashes) {
		t.Error("two runs of one seed differ or fail")
	}
}

func (s *simulation) findLeader() *simulatedNode {
	for _, n := range s.nodes {
		if n.member != nil && n.member.election.isLeader {
			return n
		}
	}
	return nil
}

func TestFollowerRestartCausesNoElection(t *testing.T) {
	s := newSimulation(1, 3, true)
	s.runUntilAllApply(10)
	leader := s.findLeader()
	for _, n := range append(s.nodes, s.nodes...) {
		if n != leader {
			s.crashNode(n, s.step+20)
			s.replaceDisk(n)
			s.runUntilAllApply(s.maxCommitIndex + 10)
		}
	}
	if len(s.leaders) != 1 {
		t.Errorf("there were %d leaders, expected 1", len(s.leaders))
	}
}

func TestFailoverTakesAtMostTwentyTicks(t *testing.T) {
	for seed := range uint64(50) {
		s := newSimulation(seed, 3, true)
		s.runUntilAllApply(10)
		s.crashNode(s.findLeader(), maxFinalSteps)
		deadline := s.step + 20*stepsPerTick
		for s.findLeader() == nil && s.step < deadline {
			s.runStep()
		}
		if s.findLeader() == nil {
			t.Errorf("seed %d: no leader after 20 ticks", seed)
		}
	}
}

// The first start looks like a start with an empty replacement disk, whose predecessor may have committed with the leader alone.
func TestMemberInItsFirstRecoveryWaitsForAnIsolatedLeader(t *testing.T) {
	s := newSimulation(1, 3, true)
	late := s.nodes[2]
	isReportForLate := func(p packet) bool {
		incoming, err := decodeMessage(p.data, p.from, p.to, &s.founding)
		require.NoError(t, err)
		return p.to == late.id && p.from == 1 && incoming.kind == kindReportResponse
	}
	for s.maxCommitIndex < 10 {
		s.packets[s.step+1] = slices.DeleteFunc(s.packets[s.step+1], isReportForLate)
		s.runStep()
	}
	leader := s.findLeader()
	s.isolateNode(leader, s.step+demotionSteps)
	s.runSteps(demotionSteps - 1)
	require.Equal(t, []uint64{leader.id}, late.member.listAwaitedPeers())
	require.Nil(t, s.findLeader())
	s.runUntilAllApply(s.maxCommitIndex + 10)
}

func TestRecoveryCopiesOnlyTheDifferingSuffix(t *testing.T) {
	source := &member{log: &memoryLog{terms: termIndex{{}, {1, 10}, {3, 20}}, findChunkEnd: func(_, _ uint64) uint64 { return 20 }}}
	source.answerCopyRequest(message{report: report{last: entryID{3, 20}, terms: termIndex{{}, {1, 12}, {2, 30}}}})
	if chunk := source.outgoing[0].raft; chunk.GetIndex() != 10 || len(chunk.Entries) != 10 {
		t.Errorf("the chunk has %d entries after index %d, expected 10 after 10", len(chunk.GetEntries()), chunk.GetIndex())
	}
}

func TestRecoveryRepeatsRoundsUntilIncarnationsAgree(t *testing.T) {
	r := newRecovery(1, 0, 0)
	first := new(newFirstConfiguration(newMemberSet(1, 2, 3)))
	own := report{configuration: first}
	runRound := func(incarnationOf3 uint64) {
		nonce := r.nonce
		r.addReport(2, nonce, report{incarnation: 1, term: 4, last: entryID{2, 9}, configuration: first}, own)
		r.addReport(3, nonce-1, report{incarnation: 99, term: 99, configuration: first}, own)
		r.addReport(3, nonce, report{incarnation: incarnationOf3, term: 3, last: entryID{3, 5}, configuration: first}, own)
	}
	runRound(1)
	runRound(2)
	if r.phase != phaseCollecting {
		t.Fatal("recovery accepted two rounds with different incarnations")
	}
	runRound(2)
	if r.phase != phaseCopying || r.source != 3 || r.highestTerm != 4 {
		t.Fatalf("recovery is %+v, expected a copy from member 3 and term 4", r)
	}
	if r.observeIncarnation(3, 7); r.phase != phaseCollecting {
		t.Error("the copy continues after its source restarted")
	}
}

func TestReportRequestFencesEarlierIncarnations(t *testing.T) {
	s := newSimulation(1, 3, true)
	s.runUntilAllApply(5)
	m, oldIncarnation := s.nodes[0].member, s.nodes[1].member.incarnation
	term, oldNonce := m.log.hardState.term, m.peers[2].identityNonce
	heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(2)), Term: new(term + 1)}
	for _, incoming := range []message{
		{kind: kindReportRequest, nonce: 1, report: report{incarnation: 7}},
		// Delayed messages of the old incarnation must not make it current again.
		{kind: kindReportRequest, nonce: 2, report: report{incarnation: oldIncarnation}},
		{kind: kindIdentityResponse, nonce: oldNonce, report: report{incarnation: oldIncarnation}},
		{kind: kindRaft, raft: heartbeat, report: report{incarnation: oldIncarnation}},
	} {
		incoming.from = 2
		m.receive(incoming)
	}
	if m.log.hardState.term != term {
		t.Fatal("a message of the fenced incarnation reached Raft")
	}
	m.receive(message{from: 2, kind: kindIdentityResponse, nonce: m.peers[2].identityNonce, report: report{incarnation: 7}})
	m.receive(message{from: 2, kind: kindRaft, raft: heartbeat, report: report{incarnation: 7}})
	if m.log.hardState.term != term+1 {
		t.Error("a message of the current incarnation was dropped")
	}
}

func TestRecoveredMemberRefusesVotesInTheHighestTerm(t *testing.T) {
	s := newSimulation(1, 3, true)
	s.runUntilAllApply(5)
	n, term := s.nodes[2], s.findLeader().member.log.hardState.term
	s.crashNode(n, 0)
	n.fs = vfs.NewCrashableMem()
	for n.member == nil || !n.member.isServing() {
		s.runStep()
	}
	if expected := (hardState{term, n.id}); n.disk.hardState != expected {
		t.Errorf("the durable state is %+v, expected %+v", n.disk.hardState, expected)
	}
}

func TestSuccessorIsHeardAndNotImpaired(t *testing.T) {
	runForEachRole(t, func(t *testing.T, s *simulation, a, b, c *simulatedNode) {
		a.member.election.fitness.IsImpaired = true
		b.member.election.fitness.IsImpaired = true
		s.runSteps(demotionSteps / 4)
		require.Same(t, c, s.findLeader())
		require.False(t, c.member.hasSuccessor())
		a.member.election.fitness.IsImpaired = false
		s.runSteps(demotionSteps / 4)
		require.True(t, c.member.hasSuccessor())
		s.crashNode(a, forever)
		s.runSteps(demotionSteps / 4)
		require.False(t, c.member.hasSuccessor())
	})
}
