// Package backup keeps the checkpoints of one shard in blob storage.
//
// A backup is the object CLUSTER/STORE-SHARD/HISTORY/GENERATION-RANDOM.checkpoint. Invariants:
//   - A backup counts only once its .verified marker exists, which is written after the backup is durable and has
//     been read back completely.
//   - No object is ever overwritten, and an object is removed only if two verified backups are newer, so several
//     writers can work at once.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"gocloud.dev/blob"
	_ "gocloud.dev/blob/fileblob" // Registers file:// URLs.
	_ "gocloud.dev/blob/s3blob"   // Registers s3:// URLs.
	"gocloud.dev/gcerrors"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/reclaim"
	"github.com/bilmora/genpin/internal/store/checkpoint"
	"github.com/bilmora/genpin/internal/wal"
	"github.com/bilmora/genpin/storekit"
)

const (
	checkpointSuffix = ".checkpoint"
	verifiedSuffix   = ".verified"
	// RetainedCount is the number of verified backups that are kept.
	RetainedCount = 2
	// uploadPartBytes allows 10,000 parts, the limit of S3, to hold 156 GiB.
	uploadPartBytes = 16 << 20
	// keyDepth is the number of directories in a key.
	keyDepth = 3
)

// Backup identifies one verified backup.
type Backup struct {
	Generation uint64
	// name is the key without its suffix. Names sort by generation.
	name string
}

// Repository is the backups of one shard in one history.
type Repository struct {
	bucket *blob.Bucket
	shard  *genpinv1.ShardIdentity
	prefix string
	// directory is empty unless the bucket is a local one.
	directory string
	// The file driver syncs no directory, so syncedDirectoryCount ancestors of each file are synced through fs.
	fs                   vfs.FS
	syncedDirectoryCount int
}

// Open opens the bucket at bucketURL. The caller must call Close.
func Open(ctx context.Context, bucketURL string, shard *genpinv1.ShardIdentity, historyID uint64) (*Repository, error) {
	parsed, err := url.Parse(bucketURL)
	if err != nil {
		return nil, errors.New("backup_url is not a URL")
	}
	directory, syncedDirectoryCount := "", keyDepth+1
	if parsed.Scheme == "file" {
		directory = parsed.Path
		// A sidecar file would cost an MD5 sum, and a temporary file elsewhere could not be renamed into place.
		query := parsed.Query()
		query.Set("metadata", "skip")
		query.Set("no_tmp_dir", "true")
		parsed.RawQuery = query.Encode()
		if query.Get("create_dir") != "" {
			syncedDirectoryCount++ // The bucket's own directory may be new.
		}
	}
	bucket, err := blob.OpenBucket(ctx, parsed.String())
	if err != nil {
		return nil, fmt.Errorf("open backup_url: %w", err)
	}
	prefix := fmt.Sprintf("%s/%s-%d/%016x/", shard.ClusterId, apierror.GetStoreName(shard.Store), shard.Shard, historyID)
	return &Repository{bucket: bucket, shard: shard, prefix: prefix, directory: directory, fs: vfs.Default, syncedDirectoryCount: syncedDirectoryCount}, nil
}

// Close releases the bucket.
func (r *Repository) Close() error { return r.bucket.Close() }

// ListBackups returns the verified backups, newest first.
func (r *Repository) ListBackups(ctx context.Context) ([]Backup, error) {
	keys, err := r.listKeys(ctx)
	var backups []Backup
	for _, key := range keys {
		name, isMarker := strings.CutSuffix(key, verifiedSuffix)
		digits, _, _ := strings.Cut(strings.TrimPrefix(name, r.prefix), "-")
		generation, parseErr := strconv.ParseUint(digits, 10, 64)
		if isMarker && parseErr == nil && slices.Contains(keys, name+checkpointSuffix) {
			backups = append(backups, Backup{Generation: generation, name: name})
		}
	}
	return backups, err
}

// listKeys returns the keys in descending order, which puts a marker before its checkpoint.
func (r *Repository) listKeys(ctx context.Context) ([]string, error) {
	var keys []string
	for objects := r.bucket.List(&blob.ListOptions{Prefix: r.prefix}); ; {
		object, err := objects.Next(ctx)
		if errors.Is(err, io.EOF) {
			slices.Sort(keys)
			slices.Reverse(keys)
			return keys, nil
		} else if err != nil {
			return nil, err
		}
		keys = append(keys, object.Key)
	}
}

// OpenBackup returns the bytes of a backup, which checkpoint.NewReader decodes.
func (r *Repository) OpenBackup(ctx context.Context, backup Backup) (io.ReadCloser, error) {
	return r.bucket.NewReader(ctx, backup.name+checkpointSuffix, nil)
}

// WriteBackup stores the checkpoint of generation that write produces, verifies it, and removes old backups.
// onProgress is called for every chunk that is verified.
func (r *Repository) WriteBackup(ctx context.Context, generation uint64, write func(io.Writer) error, onProgress func()) error {
	backup := Backup{Generation: generation, name: fmt.Sprintf("%s%020d-%016x", r.prefix, generation, rand.Uint64())}
	if err := r.writeObject(ctx, backup.name+checkpointSuffix, write); err != nil {
		return err
	}
	if err := r.verifyBackup(ctx, backup, onProgress); err != nil {
		return errors.Join(fmt.Errorf("verify %s: %w", backup.name, err), r.removeObject(ctx, backup.name+checkpointSuffix))
	}
	if err := r.writeObject(ctx, backup.name+verifiedSuffix, func(io.Writer) error { return nil }); err != nil {
		return err
	}
	return r.removeOldBackups(ctx)
}

func (r *Repository) writeObject(ctx context.Context, key string, write func(io.Writer) error) error {
	ctx, abort := context.WithCancel(ctx)
	defer abort()
	// The file driver never syncs, so its file is synced here. file stays nil with other drivers.
	var file *os.File
	output := new(checkpoint.SyncingWriter)
	writer, err := r.bucket.NewWriter(ctx, key, &blob.WriterOptions{
		ContentType: "application/octet-stream", BufferSize: uploadPartBytes, MaxConcurrency: 2,
		BeforeWrite: func(convert func(any) bool) error {
			if convert(&file) {
				output.File = file
			}
			return nil
		},
	})
	if err != nil {
		return err
	}
	output.Output = writer
	if err = write(output); err == nil && file != nil {
		err = file.Sync()
	}
	if err != nil {
		abort()
		_ = writer.Close() // It discards the object and reports the cancellation.
		return err
	}
	if err := writer.Close(); err != nil || file == nil {
		return err
	}
	directory := file.Name()
	for range r.syncedDirectoryCount {
		directory = filepath.Dir(directory)
		if err := wal.SyncDirectory(r.fs, directory); err != nil {
			return err
		}
	}
	return nil
}

func (r *Repository) verifyBackup(ctx context.Context, backup Backup, onProgress func()) error {
	var file *os.File
	input, err := r.bucket.NewReader(ctx, backup.name+checkpointSuffix, &blob.ReaderOptions{BeforeRead: func(convert func(any) bool) error {
		convert(&file)
		return nil
	}})
	if err != nil {
		return err
	}
	defer input.Close()
	reader, err := checkpoint.NewReader(input, r.shard)
	if err != nil {
		return err
	}
	if reader.State.Generation != backup.Generation {
		return fmt.Errorf("the generation is %d, expected %d", reader.State.Generation, backup.Generation)
	}
	var pacer checkpoint.Pacer
	var evictor reclaim.Evictor
	for offset := int64(0); ctx.Err() == nil; {
		pacer.Pause()
		chunk, err := reader.ReadChunk()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = storekit.VisitVersions(chunk, func(storekit.Version) error { return nil })
		}
		if err != nil {
			return err
		}
		if offset += int64(len(chunk)); file != nil {
			evictor.Advance(file.Fd(), offset)
		}
		onProgress()
	}
	return ctx.Err()
}

// removeOldBackups also removes what writers that crashed have left behind.
func (r *Repository) removeOldBackups(ctx context.Context) error {
	backups, err := r.ListBackups(ctx)
	if err != nil || len(backups) < RetainedCount {
		return err
	}
	keys, err := r.listKeys(ctx)
	if err != nil {
		return err
	}
	for _, key := range keys {
		if key < backups[RetainedCount-1].name {
			if err := r.removeObject(ctx, key); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Repository) removeObject(ctx context.Context, key string) error {
	var err error
	if r.directory == "" {
		err = r.bucket.Delete(ctx, key)
	} else {
		err = reclaim.RemoveFile(filepath.Join(r.directory, key), func() error { return r.bucket.Delete(ctx, key) })
	}
	if gcerrors.Code(err) == gcerrors.NotFound {
		return nil
	}
	return err
}
