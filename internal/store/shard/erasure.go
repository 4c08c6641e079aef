package shard

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/erasure"
)

// fileEraser is a backend whose files keep what it has collected, until it rewrites them.
type fileEraser interface {
	// RequestErasure starts to remove what was deleted or replaced at or before generation. It does not block.
	RequestErasure(generation uint64)
	// GetErasedGeneration returns the generation through which that is complete.
	GetErasedGeneration() uint64
}

// erasureRound is a round of erasure (package erasure) that the shard has applied.
type erasureRound struct {
	generation uint64
	// startTime is when the shard has applied it. It is zero if that was late, so that all work is due at once.
	startTime time.Time
}

// shardErasure is the progress of a shard and its backups in the rounds.
type shardErasure struct {
	// watchlist is replaced after the view, whenever the data is loaded or restored.
	watchlist atomic.Pointer[erasure.Watchlist]
	// round is nil before the first.
	round atomic.Pointer[erasureRound]
	// dueGeneration is that of the newest round for which the backend has been asked to rewrite its files.
	dueGeneration atomic.Uint64
	// collectedGeneration is the erased generation of a backend that is no fileEraser.
	collectedGeneration atomic.Uint64
	// backupsGeneration is ReplicaReport.backups_erased_generation.
	backupsGeneration atomic.Uint64

	// The other fields belong to the caller of UpdateBackups. listedGeneration is the dueGeneration of the latest
	// listing, and unerasedGeneration its result of Repository.FindUnerasedGeneration.
	listedGeneration, unerasedGeneration uint64
}

func (s *Shard) getErasureTiming() erasure.Timing {
	return erasure.Timing{Deadline: s.node.Config.GetErasureDeadline()}
}

// UpdateErasure notices a new round, and passes it to the backend after the fraction delayFraction of the hosts' delay.
// It does not block. Calls must not be concurrent.
func (s *Shard) UpdateErasure(delayFraction float64) {
	current := s.GetView()
	generation := current.Control.GetErasureGeneration()
	directive := s.GetDirective(current.HistoryId)
	if generation == s.erasure.dueGeneration.Load() || generation == 0 || directive == nil {
		return
	}
	round := s.erasure.round.Load()
	if round == nil || round.generation != generation {
		round = &erasureRound{generation: generation}
		if directive.Floor < generation {
			round.startTime = time.Now()
		}
		s.erasure.round.Store(round)
	}
	if float64(time.Since(round.startTime)) < delayFraction*float64(s.getErasureTiming().GetMaxRewriteDelay()) {
		return
	}
	s.erasure.dueGeneration.Store(generation)
	if eraser, isEraser := s.Backend.(fileEraser); isEraser {
		eraser.RequestErasure(generation)
	}
}

// RecordCollection notes that Backend.Collect has no more work. It belongs to the writer.
func (s *Shard) RecordCollection() {
	current := s.GetView()
	generation := current.Control.GetErasureGeneration()
	if generation > s.erasure.collectedGeneration.Load() && generation <= current.GetTombstoneFloor() && !s.HasOpenSnapshot() {
		s.erasure.collectedGeneration.Store(generation)
	}
}

// getErasedGeneration returns ReplicaReport.erased_generation.
func (s *Shard) getErasedGeneration(current *View) uint64 {
	if current.Lifetime == nil {
		return 0
	}
	if eraser, isEraser := s.Backend.(fileEraser); isEraser {
		return min(eraser.GetErasedGeneration(), current.Control.GetErasureGeneration())
	}
	return s.erasure.collectedGeneration.Load()
}

// needsErasureListing reports whether a round has become due since the backups were listed.
func (s *Shard) needsErasureListing() bool {
	return s.erasure.listedGeneration != s.erasure.dueGeneration.Load()
}

// isErasureBackupDue reports whether a backup would bring the removal of one with deleted values nearer, and the ordinary
// backups have had their time for that.
func (s *Shard) isErasureBackupDue(current *View) bool {
	round := s.erasure.round.Load()
	erased := s.getErasedGeneration(current)
	if round == nil || s.erasure.backupsGeneration.Load() >= erased {
		return false
	}
	timing := s.getErasureTiming()
	// The older backups go only once a newer one is older than the retention.
	isLate := erased < round.generation || time.Since(round.startTime) >= timing.GetBackupDelay()-s.node.Config.ArchiveRetention
	// Of several backups of one generation, any two may be the ones that are kept.
	return isLate && current.Generation > s.erasure.unerasedGeneration &&
		time.Since(s.backupSchedule.attemptedAt) >= timing.GetTickInterval()
}

// checkBackupErasure follows listBackups. The archive is trimmed to the second-newest backup, so a shard needs two.
func (s *Shard) checkBackupErasure(ctx context.Context, repository *backup.Repository) error {
	if s.erasure.listedGeneration == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, storageTimeout)
	defer cancel()
	unerased, reached, err := repository.FindUnerasedGeneration(ctx, s.getErasedGeneration(s.GetView()))
	if err == nil {
		s.erasure.unerasedGeneration = unerased
		s.erasure.backupsGeneration.Store(min(reached, s.backupGeneration.Load()))
	}
	return err
}
