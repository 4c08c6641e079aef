package replication

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// diskKind is what a member finds in its data directory.
type diskKind string

const (
	rightDisk   diskKind = "right"
	emptyDisk   diskKind = "empty"
	oldDisk     diskKind = "old"
	foreignDisk diskKind = "foreign"

	// settleSteps suffices for a recovery, an election and some commits.
	settleSteps = 300
)

var diskKinds = []diskKind{rightDisk, emptyDisk, oldDisk, foreignDisk}

// diskSet holds the disks of a stopped group, and the states that the group has applied.
type diskSet struct {
	disks       []*vfs.MemFS
	stateHashes map[uint64]uint64
	commitIndex uint64
}

func (s *simulation) copyDisks() diskSet {
	set := diskSet{stateHashes: maps.Clone(s.stateHashes), commitIndex: s.maxCommitIndex}
	for _, n := range s.nodes {
		set.disks = append(set.disks, n.fs.CrashClone(vfs.CrashCloneCfg{}))
	}
	return set
}

func (s *simulation) restartAllNodes() {
	for _, n := range s.nodes {
		s.crashNode(n, s.step+1)
	}
}

// createDisks returns the disks of each kind. The right disk of member 3 lacks the newest committed entries.
func createDisks(seed uint64) map[diskKind]diskSet {
	s := newSimulation(seed, 3, true)
	s.runUntilAllApply(30)
	sets := map[diskKind]diskSet{emptyDisk: newSimulation(seed, 3, true).copyDisks(), oldDisk: s.copyDisks()}
	s.restartAllNodes()
	s.runUntilAllApply(s.maxCommitIndex + 20)
	s.crashNode(s.nodes[2], forever)
	s.runSteps(settleSteps)
	sets[rightDisk] = s.copyDisks()

	foreign := newSimulation(seed+1000, 3, true)
	for range 1 + seed%2*4 {
		foreign.restartAllNodes()
		foreign.runUntilAllApply(foreign.maxCommitIndex + 40)
	}
	sets[foreignDisk] = foreign.copyDisks()
	return sets
}

func (s *simulation) attachDisk(n *simulatedNode, set diskSet) {
	s.crashNode(n, s.step+1)
	n.fs = set.disks[n.id-1].CrashClone(vfs.CrashCloneCfg{})
}

// newMixSimulation has several histories, so it checks nothing that depends on there being one. Its clients trim no log.
func newMixSimulation(seed uint64, sets map[diskKind]diskSet, mix []diskKind) *simulation {
	s := newSimulation(seed+2000, 3, true)
	s.hasSeveralHistories = true
	for i, kind := range mix {
		s.attachDisk(s.nodes[i], sets[kind])
	}
	return s
}

// requireHistory fails unless n has applied every entry that the group of set had committed, and has lost none of them.
func requireHistory(t *testing.T, n *simulatedNode, set diskSet) {
	t.Helper()
	require.GreaterOrEqual(t, n.applied.index, set.commitIndex, "member %d", n.id)
	for index, stateHash := range n.stateHashes {
		if expected, found := set.stateHashes[index]; found {
			require.Equal(t, expected, stateHash, "member %d, index %d", n.id, index)
		}
	}
}

func countDisks(mix []diskKind, kind diskKind) (count int) {
	for _, other := range mix {
		if other == kind {
			count++
		}
	}
	return count
}

// Each mix runs for a while. Then the members that had a wrong disk get their own back, one at a time and in a seeded order.
func TestNoMixOfDisksDestroysACommittedEntry(t *testing.T) {
	for seed := range uint64(2) {
		sets := createDisks(seed)
		for number := range 4 * 4 * 4 {
			mix := []diskKind{diskKinds[number/16], diskKinds[number/4%4], diskKinds[number%4]}
			t.Run(fmt.Sprint(seed, mix), func(t *testing.T) {
				t.Parallel()
				s := newMixSimulation(seed*100+uint64(number), sets, mix)
				s.runSteps(settleSteps)
				// Old disks cannot be told from right ones while no disk has the newest entries.
				ownCount, foreignCount := countDisks(mix, rightDisk)+countDisks(mix, oldDisk), countDisks(mix, foreignDisk)
				isComplete := mix[0] == rightDisk || mix[1] == rightDisk
				for i, n := range s.nodes {
					isForeign := mix[i] == foreignDisk
					switch {
					case ownCount >= 2 && !isForeign, foreignCount >= 2 && (isForeign || mix[i] == emptyDisk), ownCount+foreignCount == 0:
						require.NotZero(t, n.applied.index, "member %d does not serve", n.id)
					default:
						require.False(t, n.member.isServing(), "member %d serves", n.id)
					}
					if ownCount >= 2 && isComplete && !isForeign {
						requireHistory(t, n, sets[rightDisk])
					}
				}
				if ownCount >= 2 && isComplete {
					return
				}
				for _, i := range s.random.Perm(3) {
					if mix[i] != rightDisk {
						s.attachDisk(s.nodes[i], sets[rightDisk])
						s.runSteps(settleSteps)
					}
				}
				// Member 3 and an old disk may have resumed without the newest entries. The others then reject its log.
				if s.nodes[0].member.isConflicting(3) {
					require.Contains(t, mix, oldDisk)
					s.attachDisk(s.nodes[2], sets[emptyDisk])
				}
				s.runUntilAllApply(sets[rightDisk].commitIndex)
				for _, n := range s.nodes {
					requireHistory(t, n, sets[rightDisk])
				}
			})
		}
	}
}

func TestSurvivorResumesAfterTheLossIsAccepted(t *testing.T) {
	sets := createDisks(1)
	s := newMixSimulation(1, sets, []diskKind{emptyDisk, emptyDisk, rightDisk})
	s.runSteps(settleSteps)
	require.Equal(t, []uint64{1, 2}, s.nodes[2].member.listAwaitedPeers())
	for _, n := range s.nodes[1:] {
		require.True(t, n.member.canSkipPeer(1))
		n.member.skipPeer(1)
	}
	s.runUntilAllApply(sets[rightDisk].commitIndex + 10)

	require.False(t, HasKeptMajority(2, GetEpoch(s.nodes[2].applied.term)))

	// A disk that was declared lost neither overwrites the new entries nor is overwritten.
	resumed := diskSet{stateHashes: s.nodes[2].stateHashes, commitIndex: s.nodes[2].applied.index}
	s.attachDisk(s.nodes[0], sets[rightDisk])
	s.runSteps(settleSteps)
	require.False(t, s.nodes[0].member.isServing())
	require.Equal(t, []uint64{1, 2, 3}, s.nodes[0].member.getVerdict().conflicting)
	s.restartAllNodes()
	s.runSteps(settleSteps)
	requireHistory(t, s.nodes[1], resumed)
}

func TestRunningMemberIgnoresAForeignMajority(t *testing.T) {
	for seed := range uint64(4) {
		sets := createDisks(seed)
		s := newMixSimulation(seed, sets, []diskKind{rightDisk, rightDisk, rightDisk})
		canRepairLog := func() bool {
			s.nodes[0].member.beginRepairProbe()
			s.runSteps(settleSteps)
			return s.nodes[0].member.endRepairProbe()
		}
		s.runSteps(settleSteps)
		require.True(t, canRepairLog())
		for _, n := range s.nodes[1:] {
			s.attachDisk(n, sets[foreignDisk])
		}
		s.runSteps(demotionSteps)
		require.False(t, canRepairLog(), "the scrub must not discard the only copy of this history")
		require.True(t, HasKeptMajority(2, GetEpoch(s.nodes[0].applied.term)))
		requireHistory(t, s.nodes[0], sets[rightDisk])
		requireHistory(t, s.nodes[1], sets[foreignDisk])
		require.Len(t, s.nodes[0].disk.configurations, 1)
		require.Equal(t, []uint64{1, 2, 3}, s.nodes[0].member.getVerdict().conflicting)
	}
}

func TestQuarantinedLogsAreKeptOnlyIfAMajorityWasLost(t *testing.T) {
	sets := createDisks(1)
	for damagedCount := 1; damagedCount <= 3; damagedCount++ {
		s := newMixSimulation(1, sets, []diskKind{rightDisk, rightDisk, rightDisk})
		for _, n := range s.nodes[:damagedCount] {
			require.NoError(t, quarantineDisk(s.getDiskConfig(n)))
		}
		s.runSteps(settleSteps)
		for skipped := uint64(1); skipped < uint64(damagedCount); skipped++ {
			for _, n := range s.nodes {
				if n.id != skipped {
					n.member.skipPeer(skipped)
				}
			}
		}
		s.runUntilAllApply(sets[rightDisk].commitIndex + 10)
		for _, n := range s.nodes[:damagedCount] {
			names, err := n.fs.List("/")
			require.NoError(t, err)
			slices.Sort(names)
			if damagedCount == 1 {
				require.Equal(t, []string{"group"}, names)
				continue
			}
			require.Len(t, names, 2, "member %d, damagedCount %d", n.id, damagedCount)
			require.Contains(t, names[1], keptLogSuffix)
			config := s.getDiskConfig(n)
			config.directory = "/" + names[1]
			kept, err := openDisk(config)
			require.NoError(t, err)
			require.NotZero(t, kept.terms.getLast().index)
		}
	}
}

func (s *simulation) countKeptLogs(n *simulatedNode) int {
	names, err := n.fs.List("/")
	s.requireNoError(err)
	return len(slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, keptLogSuffix) }))
}

func TestQuarantinedLogIsKeptAcrossARestartAfterThePeersHaveResumed(t *testing.T) {
	sets := createDisks(1)
	for _, diskSpace := range []DiskSpace{SpaceSufficient, SpaceLow} {
		s := newMixSimulation(1, sets, []diskKind{rightDisk, rightDisk, rightDisk})
		late, other := s.nodes[0], s.nodes[1]
		require.NoError(t, quarantineDisk(s.getDiskConfig(late)))
		require.NoError(t, quarantineDisk(s.getDiskConfig(other)))
		s.runSteps(settleSteps)
		for _, n := range s.nodes[1:] {
			n.member.skipPeer(late.id)
		}
		isCollecting := func(n *simulatedNode) bool {
			return n.member.recovery != nil && n.member.recovery.phase == phaseCollecting
		}
		for slices.ContainsFunc(s.nodes[1:], isCollecting) {
			s.runStep()
		}
		require.NotNil(t, late.member.recovery)
		s.crashNode(late, s.step+settleSteps)
		s.runSteps(settleSteps)
		for late.member.recovery != nil {
			late.member.diskSpace = diskSpace
			s.runStep()
		}
		require.Equal(t, 1, s.countKeptLogs(late))
		hasLog, err := checkExists(late.fs, fmt.Sprint("/group", keptLogSuffix, late.member.log.hardState.term, "/", logDirectoryName))
		require.True(t, hasLog, "error: %v", err)

		// The group has all entries of a log that is damaged after the resumption.
		s.runUntilAllApply(s.maxCommitIndex + 200)
		s.crashNode(late, s.step+1)
		require.NoError(t, quarantineDisk(s.getDiskConfig(late)))
		s.runUntilAllApply(s.maxCommitIndex + 10)
		require.Equal(t, 1, s.countKeptLogs(late))
	}
}
