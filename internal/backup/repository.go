// Package backup keeps a cluster's objects in blob storage: the checkpoints of shards, the archive of the outbox, and the
// records of its history.
//
// A backup is the object CLUSTER/STORE-SHARD/HISTORY/GENERATION-RANDOM.checkpoint. An increment has only the keys that have
// changed since its parent, another backup, and is called GENERATION-RANDOM.checked.after-PARENT.checkpoint. Invariants:
//   - A backup counts only once its .verified marker exists, which is written after the backup is durable and has
//     been read back completely. The ancestors of an increment lose their markers, and stay for as long as it does.
//   - An increment gets its marker only if it and its ancestors have the rows of the shard (checkpoint.Digest).
//   - No object is ever overwritten, and a verified backup is removed only if two are newer, so several
//     writers can work at once. One whose write fails removes all unverified objects, which may fail another's attempt.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/reclaim"
	"github.com/bilmora/genpin/storekit"
)

const (
	checkpointSuffix = ".checkpoint"
	verifiedSuffix   = ".verified"
	// RetainedCount is the number of verified backups that are kept. Concurrent writers leave more until the next backup.
	RetainedCount = 2
)

// Backup identifies one verified backup.
type Backup struct {
	Generation uint64
	// name is the key without its suffix. Names sort by generation.
	name string
	// parent is nil for a full backup.
	parent *Backup
	// ancestry is the number of splits between the shard that wrote the backup and the one that has listed it.
	ancestry uint32
}

// DropSkipped returns a copy of backups without those of the generations that the lineage path has skipped.
func DropSkipped(backups []Backup, path lineage.Lineage) []Backup {
	return slices.DeleteFunc(slices.Clone(backups), func(backup Backup) bool { return path.HasSkipped(backup.Generation) })
}

// Repository is the backups of one shard in one history.
type Repository struct {
	*location
	shard *genpinv1.ShardIdentity
	// erasedGeneration is the argument of SetErasedGeneration.
	erasedGeneration uint64
	// retention is the argument of SetRetention.
	retention time.Duration
}

// GetBackups returns the backups of a shard of the cluster of h. They share the bucket of h.
func (h *History) GetBackups(shard *genpinv1.ShardIdentity) *Repository {
	prefix := fmt.Sprintf("%s/%s-%s/%016x/", h.clusterID, apierror.GetStoreName(shard.Store), cluster.GetShardID(shard), h.historyID)
	return &Repository{location: h.narrow(prefix), shard: shard}
}

// ListBackups returns the verified backups, newest first.
func (r *Repository) ListBackups(ctx context.Context) ([]Backup, error) {
	keys, err := r.listKeys(ctx)
	return r.findBackups(keys), err
}

func (r *Repository) findBackups(keys []string) (backups []Backup) {
	objects := indexObjects(keys)
	for _, key := range keys {
		name, isMarker := strings.CutSuffix(key, verifiedSuffix)
		if backup := r.resolveChain(name, objects); isMarker && backup != nil {
			backups = append(backups, *backup)
		}
	}
	return backups
}

func (r *Repository) parseGeneration(name string) (generation uint64, isValid bool) {
	digits, _, _ := strings.Cut(strings.TrimPrefix(name, r.prefix), "-")
	generation, err := strconv.ParseUint(digits, 10, 64)
	return generation, err == nil
}

// OpenBackup returns the bytes of a backup, merged with its ancestors, which checkpoint.NewReader decodes.
// A read that fails with EIO also wraps storekit.ErrCorrupt.
func (r *Repository) OpenBackup(ctx context.Context, backup Backup) (io.ReadCloser, error) {
	if backup.parent != nil {
		r = r.getOwner(backup)
	}
	return r.openBackupWith(ctx, backup, r.openObject)
}

// openBackupWith is OpenBackup with the objects that open returns. An increment must be one of r's own shard.
func (r *Repository) openBackupWith(
	ctx context.Context, backup Backup, open func(ctx context.Context, key string) (io.ReadCloser, error),
) (io.ReadCloser, error) {
	var layers []checkpoint.Layer
	for _, key := range backup.listObjects() {
		layers = append(layers, func() (io.ReadCloser, error) {
			input, err := open(ctx, key)
			if err != nil {
				return nil, err
			}
			return backupReader{input}, nil
		})
	}
	if len(layers) == 1 {
		return layers[0]()
	}
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(checkpoint.Merge(ctx, writer, r.shard, layers)) }()
	return reader, nil
}

type backupReader struct{ io.ReadCloser }

func (r backupReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	// A bad sector and a checksum mismatch in the file system both return EIO.
	if errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", storekit.ErrCorrupt, err)
	}
	return count, err
}

// WriteBackup stores the checkpoint of generation that write produces, verifies it, and removes old backups.
// It keeps previous, the newest backup that the caller has listed, because the outbox's archive may reach neither this one nor
// that of a concurrent writer. onProgress is called for every chunk that is verified.
func (r *Repository) WriteBackup(ctx context.Context, generation uint64, previous Backup, write func(io.Writer) error, onProgress func()) error {
	return r.WriteIncrement(ctx, generation, nil, previous, write, onProgress)
}

// WriteIncrement is WriteBackup of the keys that have changed since the parent of increment, or of all if that is nil.
// The error wraps storekit.ErrCorrupt, or IsNotFound holds, if the increment and its ancestors do not restore the shard.
func (r *Repository) WriteIncrement(
	ctx context.Context, generation uint64, increment *Increment, previous Backup, write func(io.Writer) error, onProgress func(),
) error {
	backup := Backup{Generation: generation, name: fmt.Sprintf("%s%020d-%016x", r.prefix, generation, rand.Uint64())}
	if increment == nil {
		backup.name += formatErasedGeneration(r.erasedGeneration)
	} else {
		backup.parent = &increment.Parent
		parentID := strings.TrimPrefix(getID(backup.parent.name), r.prefix)
		backup.name += checkedTag + formatErasedGeneration(r.erasedGeneration) + parentSeparator + parentID
	}
	if err := r.recordSplit(ctx); err != nil {
		return err
	}
	if err := r.freeRemovedBackups(ctx); err != nil {
		return err
	}
	if err := r.writeObject(ctx, backup.name+checkpointSuffix, streamedUpload, write); err != nil {
		return errors.Join(err, r.removeUnverifiedObjects(ctx))
	}
	digest, err := callLocation(ctx, r.directory, func() (checkpoint.Digest, error) { return r.verifyBackup(ctx, backup, onProgress) })
	if err == nil && increment != nil {
		err = checkDigest(digest, increment.GetShardDigest())
	}
	if err != nil {
		return errors.Join(fmt.Errorf("verify %s: %w", backup.name, err), r.removeObject(ctx, backup.name+checkpointSuffix))
	}
	if err := r.writeBytes(ctx, backup.name+verifiedSuffix, nil); err != nil {
		return err
	}
	return r.removeOldBackups(ctx, previous)
}

// freeRemovedBackups keeps a shard's space within RetainedCount+1 backups, even if they follow each other faster than blocks are freed gradually.
func (r *Repository) freeRemovedBackups(ctx context.Context) error {
	return r.runCall(ctx, func() error {
		reclaim.FreeRemovedFiles(filepath.Join(r.directory, r.bucketPrefix+r.prefix))
		return nil
	})
}

// removeUnverifiedObjects removes what writers that crashed have left behind. That may take the space which the
// backups that would supersede it need.
func (r *Repository) removeUnverifiedObjects(ctx context.Context) error {
	if ctx.Err() != nil {
		return nil
	}
	keys, err := r.listKeys(ctx)
	if err != nil {
		return err
	}
	backups := r.findBackups(keys)
	for _, key := range keys {
		name := strings.TrimSuffix(strings.TrimSuffix(key, checkpointSuffix), verifiedSuffix)
		if !slices.Contains(keys, name+verifiedSuffix) && !isNeededBy(key, backups) {
			if err := r.removeObject(ctx, key); err != nil {
				return err
			}
		}
	}
	return nil
}

// removeOldBackups also removes what writers that crashed have left behind.
func (r *Repository) removeOldBackups(ctx context.Context, previous Backup) error {
	keys, err := r.listKeys(ctx)
	backups := r.findBackups(keys)
	if err != nil || len(backups) < RetainedCount {
		return err
	}
	retentionStart, err := r.FindRetentionStart(ctx, backups)
	if err != nil {
		return err
	}
	oldestName := min(backups[RetainedCount-1].name, previous.name, retentionStart.name)
	backups = slices.DeleteFunc(backups, func(backup Backup) bool { return backup.name < oldestName })
	for _, key := range keys {
		if key < oldestName && !isNeededBy(key, backups) {
			if err := r.removeObject(ctx, key); err != nil {
				return err
			}
		}
	}
	return nil
}
