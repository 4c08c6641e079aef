package backup

import (
	"context"
	"path"
	"slices"
	"strings"

	"gocloud.dev/blob"

	"github.com/bilmora/genpin/internal/checkpoint"
)

const (
	// parentSeparator follows the id in the name of an increment, and precedes the id of its parent.
	parentSeparator = ".after-"
	// checkedTag follows the random part of the id of an increment that was compared with its shard.
	checkedTag = ".checked"
	// A chain ends with maxIncrementCount increments, or once they have 1/maxIncrementDivisor of the size of its full backup.
	// That bounds the time of a restore, the space, and for how long a replaced value stays in the backup location.
	maxIncrementCount   = 6
	maxIncrementDivisor = 2
)

// Increment describes a backup of the keys that have changed since another.
type Increment struct {
	// Parent is a result of SelectParent.
	Parent Backup
	// GetShardDigest returns the digest of all rows of the shard at the backup's generation. It must not depend on which keys count
	// as changed. It is called after the backup was written.
	GetShardDigest func() checkpoint.Digest
}

// HasUncheckedIncrement reports whether b is, or depends on, an increment of format version 4. Those can lack deleted keys.
func (b Backup) HasUncheckedIncrement() bool {
	return b.parent != nil && (!strings.Contains(path.Base(getID(b.name)), checkedTag) || b.parent.HasUncheckedIncrement())
}

// getID returns the GENERATION-RANDOM of a name, with its directory.
func getID(name string) string {
	id, _, _ := strings.Cut(name, parentSeparator)
	return id
}

// indexObjects returns the names of the checkpoint objects among keys, by id.
func indexObjects(keys []string) map[string]string {
	names := map[string]string{}
	for _, key := range keys {
		if name, isCheckpoint := strings.CutSuffix(key, checkpointSuffix); isCheckpoint {
			names[getID(name)] = name
		}
	}
	return names
}

// resolveChain returns the backup called name with its ancestors, or nil if one of their objects is missing.
func (r *Repository) resolveChain(name string, objects map[string]string) *Backup {
	generation, isValid := r.parseGeneration(name)
	if !isValid || objects[getID(name)] != name {
		return nil
	}
	backup := &Backup{Generation: generation, name: name}
	if _, parentID, isIncrement := strings.Cut(name, parentSeparator); isIncrement {
		// An object is the ancestor of itself only if somebody has renamed it.
		delete(objects, getID(name))
		backup.parent = r.resolveChain(objects[r.prefix+parentID], objects)
		objects[getID(name)] = name
		if backup.parent == nil {
			return nil
		}
	}
	return backup
}

// listObjects returns the keys of the checkpoint objects of b and its ancestors, newest first.
func (b Backup) listObjects() []string {
	keys := []string{b.name + checkpointSuffix}
	for ancestor := b.parent; ancestor != nil; ancestor = ancestor.parent {
		keys = append(keys, ancestor.name+checkpointSuffix)
	}
	return keys
}

// isNeededBy reports whether the object key is part of one of backups.
func isNeededBy(key string, backups []Backup) bool {
	return slices.ContainsFunc(backups, func(backup Backup) bool { return slices.Contains(backup.listObjects(), key) })
}

// SelectParent returns the backup that the next one may be an increment of, or the zero Backup if it must be a full one.
// backups is the result of ListBackups.
//
// The parent is the second-newest backup, and never an ancestor of the newest. So the two backups that are kept have no object in
// common, and the loss of any one object leaves one of them.
func (r *Repository) SelectParent(ctx context.Context, backups []Backup) (Backup, error) {
	if len(backups) < RetainedCount {
		return Backup{}, nil
	}
	parent := backups[RetainedCount-1]
	keys := parent.listObjects()
	isUnerased := r.parseErasedGeneration(parent.name) < r.erasedGeneration
	if isUnerased || parent.HasUncheckedIncrement() || len(keys) > maxIncrementCount || isNeededBy(keys[len(keys)-1], backups[:1]) {
		return Backup{}, nil
	}
	var incrementBytes, fullBytes int64
	for _, key := range keys {
		attributes, err := callLocation(ctx, r.directory, func() (*blob.Attributes, error) { return r.bucket.Attributes(ctx, key) })
		if err != nil {
			return Backup{}, err
		}
		incrementBytes += fullBytes
		fullBytes = attributes.Size
	}
	if incrementBytes >= fullBytes/maxIncrementDivisor {
		return Backup{}, nil
	}
	return parent, nil
}
