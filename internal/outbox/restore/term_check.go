package restore

import (
	"fmt"
	"sync"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// termChecker detects segments of two histories, which an outbox on old disks creates by assigning a generation again in another
// Raft term. It compares the terms at the generations where a segment begins or ends or a backup was taken, and is safe for concurrent use.
type termChecker struct {
	mutex sync.Mutex
	// boundaries is keyed by generation.
	boundaries map[uint64]observedTerm
	// backupCuts is keyed by shard, numbered across the stores.
	backupCuts map[int]*genpinv1.CutIdentity
}

// observedTerm has the term 0 until a segment has shown it.
type observedTerm struct {
	term    uint64
	segment segmentID
}

func newTermChecker(chains []backup.Segments, backups []backup.Backup) *termChecker {
	boundaries := map[uint64]observedTerm{}
	for _, chain := range chains {
		for _, key := range chain {
			boundaries[key.After], boundaries[key.Through] = observedTerm{}, observedTerm{}
		}
	}
	for _, selected := range backups {
		boundaries[selected.Generation] = observedTerm{}
	}
	return &termChecker{boundaries: boundaries, backupCuts: map[int]*genpinv1.CutIdentity{}}
}

// recordBackup records the ReplicaState.last_cut of a shard's backup, which may be nil.
func (c *termChecker) recordBackup(shard int, cut *genpinv1.CutIdentity) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.backupCuts[shard] = cut
}

// listMismatchedBackups returns the shards whose recorded backup contradicts a checked segment.
func (c *termChecker) listMismatchedBackups() (shards []int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for shard, cut := range c.backupCuts {
		if archivedTerm := c.boundaries[cut.GetGeneration()].term; cut.GetTerm() != 0 && archivedTerm != 0 && cut.Term != archivedTerm {
			shards = append(shards, shard)
		}
	}
	return shards
}

// checkSegment returns an error if segment contradicts that of an earlier call.
func (c *termChecker) checkSegment(id segmentID, segment *outboxpb.ArchiveSegment) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, generation := range segment.Generations {
		if err := c.checkTerm(id, generation.Cut.Generation, generation.Cut.Term); err != nil {
			return err
		}
	}
	return c.checkTerm(id, segment.AfterGeneration, segment.AfterTerm)
}

func (c *termChecker) checkTerm(id segmentID, generation, term uint64) error {
	other, isBoundary := c.boundaries[generation]
	if !isBoundary || term == 0 {
		return nil
	}
	if other.term != 0 && other.term != term {
		return fmt.Errorf("the archive has two histories: generation %d is of term %d in %v of outbox set %d, and of term %d in %v of outbox set %d. "+
			"Move the segments and backups that were written after the cluster started on old disks out of backup_url, and repeat the command",
			generation, other.term, other.segment.key, other.segment.set, term, id.key, id.set)
	}
	c.boundaries[generation] = observedTerm{term, id}
	return nil
}
