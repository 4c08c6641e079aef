package restore

import (
	"fmt"
	"sync"

	"github.com/bilmora/genpin/internal/outbox/outboxpb"
	"github.com/bilmora/genpin/internal/store/backup"
)

// termChecker detects segments of two histories, which an outbox on old disks creates by assigning a generation again in another
// Raft term. It compares the terms at the generations where a segment begins or ends, and is safe for concurrent use.
type termChecker struct {
	mutex sync.Mutex
	// boundaries is keyed by generation.
	boundaries map[uint64]observedTerm
}

// observedTerm has the term 0 until a segment has shown it.
type observedTerm struct {
	term    uint64
	segment segmentID
}

func newTermChecker(chains []backup.Segments) *termChecker {
	boundaries := map[uint64]observedTerm{}
	for _, chain := range chains {
		for _, key := range chain {
			boundaries[key.After], boundaries[key.Through] = observedTerm{}, observedTerm{}
		}
	}
	return &termChecker{boundaries: boundaries}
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
