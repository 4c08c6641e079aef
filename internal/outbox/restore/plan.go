package restore

import (
	"fmt"
	"math"
	"slices"

	"github.com/bilmora/genpin/internal/backup"
)

// inventory is the objects of the lost cluster that are not known to be damaged.
type inventory struct {
	// backups is indexed by shard, numbered across the stores, and has the newest first. archives is indexed by set.
	backups  [][]backup.Backup
	archives []backup.Segments
}

// clone returns an inventory whose lists the caller may modify.
func (i *inventory) clone() *inventory {
	cloned := &inventory{}
	for _, backups := range i.backups {
		cloned.backups = append(cloned.backups, slices.Clone(backups))
	}
	for _, segments := range i.archives {
		cloned.archives = append(cloned.archives, slices.Clone(segments))
	}
	return cloned
}

// findOldestCommonGeneration returns the newest of the shards' oldest backups. An earlier generation can be restored
// only while the archive has never been trimmed.
func (i *inventory) findOldestCommonGeneration() (generation uint64) {
	for _, backups := range i.backups {
		if len(backups) > 0 {
			generation = max(generation, backups[len(backups)-1].Generation)
		}
	}
	return generation
}

// plan is the objects that restore one generation.
type plan struct {
	generation uint64
	// backups has one element for each shard. Its generation is 0 if the shard replays the archive from the beginning.
	backups []backup.Backup
	// oldestBackup is the lowest generation in backups.
	oldestBackup uint64
	// chains has each set's segments from oldestBackup to generation.
	chains []backup.Segments
}

// createPlan returns the plan for the newest generation that holds no partial transaction, and that every shard reaches
// from one of its backups through the archives of all sets.
func (i *inventory) createPlan() (*plan, error) {
	var generation uint64 = math.MaxUint64
	var cause error
	for set, segments := range i.archives {
		if complete := segments.FindCompleteGeneration(math.MaxUint64); complete < generation {
			generation = complete
			cause = fmt.Errorf("the archive of outbox set %d has no intact segment", set)
		}
	}
	for generation > 0 {
		candidate := i.selectBackups(generation)
		// The chain holds the restored generation even if every backup has it, because it has the streams.
		first := min(candidate.oldestBackup, generation-1)
		for set, segments := range i.archives {
			chain := segments.FindChain(first)
			end := max(chain.GetEnd(), first)
			if end < candidate.generation {
				generation = min(generation, segments.FindCompleteGeneration(end))
				cause = fmt.Errorf("a shard has no intact backup from generation %d to %d, "+
					"and the archive of outbox set %d lacks generation %d",
					end+1, candidate.generation, set, end+1)
			}
			candidate.chains = append(candidate.chains, trimChain(chain, candidate.generation))
		}
		if generation == candidate.generation {
			return candidate, nil
		}
	}
	return nil, fmt.Errorf("no generation can be restored: %w", cause)
}

// trimChain drops the segments after the first one that holds generation.
func trimChain(chain backup.Segments, generation uint64) backup.Segments {
	return chain[:slices.IndexFunc(chain, func(segment backup.Segment) bool { return segment.Through >= generation })+1]
}

// selectBackups returns a plan without chains that has each shard's newest backup up to generation.
func (i *inventory) selectBackups(generation uint64) *plan {
	selected := &plan{generation: generation, oldestBackup: generation, backups: make([]backup.Backup, len(i.backups))}
	for shard, backups := range i.backups {
		index := slices.IndexFunc(backups, func(b backup.Backup) bool { return b.Generation <= generation })
		if index >= 0 {
			selected.backups[shard] = backups[index]
		}
		selected.oldestBackup = min(selected.oldestBackup, selected.backups[shard].Generation)
	}
	return selected
}
