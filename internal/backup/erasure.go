package backup

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
)

// erasedSeparator follows the random part of a backup's id, and precedes a generation: the backup has nothing that was
// deleted or replaced at or before that. An increment's generation is not above its parent's.
const erasedSeparator = ".erased-"

func formatErasedGeneration(generation uint64) string {
	if generation == 0 {
		return ""
	}
	return fmt.Sprint(erasedSeparator, generation)
}

// parseErasedGeneration returns the generation in the key of any object of a backup, or 0.
func (r *Repository) parseErasedGeneration(key string) (generation uint64) {
	_, digits, _ := strings.Cut(getID(strings.TrimPrefix(key, r.prefix)), erasedSeparator)
	_, _ = fmt.Sscanf(digits, "%d", &generation) // It stays 0 without digits.
	return generation
}

// SetErasedGeneration says that the backups which r writes from now on have nothing that was deleted or replaced at or
// before generation. SelectParent then returns no backup that may have.
func (r *Repository) SetErasedGeneration(generation uint64) { r.erasedGeneration = generation }

// FindUnerasedGeneration returns the newest generation of an object or a multipart upload that may have something that was
// deleted or replaced at or before erasedGeneration, or 0. Two backups above the result remove all those objects, and
// RemoveReplacedBackups those of the shard's ancestors, which count too. It is math.MaxUint64 if a descendant has such an
// object, which only that descendant's backups remove. reached is the highest erasedGeneration for which newest would be 0.
func (r *Repository) FindUnerasedGeneration(ctx context.Context, erasedGeneration uint64) (newest, reached uint64, _ error) {
	reached = math.MaxUint64
	relatives, err := r.listRelatives(ctx)
	if err != nil {
		return 0, 0, err
	}
	for _, id := range relatives {
		owner := r.getRelative(id)
		keys, err := owner.listKeysWithUploads(ctx)
		if err != nil {
			return 0, 0, err
		}
		for _, key := range keys {
			generation, isValid := owner.parseGeneration(key)
			if !isValid {
				continue
			}
			if id.SplitCount > r.shard.SplitCount {
				generation = math.MaxUint64
			}
			reached = min(reached, owner.parseErasedGeneration(key))
			if owner.parseErasedGeneration(key) < erasedGeneration {
				newest = max(newest, generation)
			}
		}
	}
	return newest, reached, nil
}

// HasGenerationBefore reports whether a segment, or what a writer has left of one, has a generation below generation.
func (r *SegmentRepository) HasGenerationBefore(ctx context.Context, generation uint64) (bool, error) {
	keys, err := r.listKeysWithUploads(ctx)
	return slices.ContainsFunc(keys, func(key string) bool {
		segment, _ := r.parseKey(key)
		return segment.Through != 0 && segment.After+1 < generation
	}), err
}
