package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"gocloud.dev/blob"
	_ "gocloud.dev/blob/fileblob" // Registers file:// URLs.
	_ "gocloud.dev/blob/s3blob"   // Registers s3:// URLs.

	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/reclaim"
	"github.com/bilmora/genpin/internal/wal"
)

const (
	// keyDepth is the number of directories in a key.
	keyDepth    = 3
	contentType = "application/octet-stream"
)

// uploadShape says how an object is divided into the parts of a multipart upload.
type uploadShape struct{ partBytes, concurrency int }

var (
	// streamedUpload allows 10,000 parts, the limit of S3, to hold 156 GiB.
	streamedUpload = uploadShape{partBytes: 16 << 20, concurrency: 2}
	// parallelUpload has the smallest parts that S3 allows, because one connection is far slower than the link.
	parallelUpload = uploadShape{partBytes: 5 << 20, concurrency: 8}
)

// location is the objects under one prefix of backup_url.
type location struct {
	bucket *blob.Bucket
	prefix string
	// clusterID and historyID are those of OpenHistory. markerKey is empty if the location needs no marker.
	clusterID string
	historyID uint64
	markerKey string
	// bucketName and bucketPrefix are what the bucket adds to a key in S3.
	bucketName, bucketPrefix string
	// directory is empty unless the bucket is a local one.
	directory string
	// The file driver syncs no directory, so syncedDirectoryCount ancestors of each file are synced through fs.
	fs                   vfs.FS
	syncedDirectoryCount int
}

func openPrefix(ctx context.Context, bucketURL, prefix string) (*location, error) {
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
		query.Set("dir_file_mode", "0700")
		parsed.RawQuery = query.Encode()
		if query.Get("create_dir") != "" {
			syncedDirectoryCount++ // The bucket's own directory may be new.
		}
	}
	bucket, err := callLocation(ctx, directory,
		func() (*blob.Bucket, error) { return blob.OpenBucket(ctx, parsed.String()) })
	if err != nil {
		return nil, permanentError{fmt.Errorf("open backup_url: %w", err)}
	}
	ConfigureS3Client(bucket, bucketURL)
	return &location{
		bucket: bucket, prefix: prefix, bucketName: parsed.Host, bucketPrefix: parsed.Query().Get("prefix"),
		directory: directory, fs: vfs.Default, syncedDirectoryCount: syncedDirectoryCount,
	}, nil
}

// narrow returns a view of the objects under prefix that shares the bucket of l.
func (l *location) narrow(prefix string) *location {
	view := *l
	view.prefix = prefix
	return &view
}

// Close releases the bucket. That of a directory holds nothing, and closing it would wait for abandoned calls.
func (l *location) Close() error {
	if l.directory != "" {
		return nil
	}
	return l.bucket.Close()
}

// listKeys returns the keys in descending order, which puts a marker before its checkpoint.
func (l *location) listKeys(ctx context.Context) ([]string, error) {
	list := l.listBucket
	if l.directory != "" {
		list = l.listDirectory
	}
	// A mount can come or go during the listing, so the marker must exist on both sides of it.
	if err := l.checkMarker(ctx); err != nil {
		return nil, err
	}
	keys, err := callLocation(ctx, l.directory, func() ([]string, error) { return list(ctx) })
	if err != nil {
		return nil, err
	}
	if err := l.checkMarker(ctx); err != nil {
		return nil, err
	}
	slices.Sort(keys)
	slices.Reverse(keys)
	return keys, nil
}

func (l *location) listBucket(ctx context.Context) (keys []string, err error) {
	objects, err := ListObjects(ctx, l.bucket, l.prefix)
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys, err
}

// listDirectory replaces the file driver's listing, which fails if a file is renamed meanwhile, and takes a directory
// that it cannot read for an empty one.
func (l *location) listDirectory(ctx context.Context) (keys []string, err error) {
	directory := l.getPath(l.prefix)
	err = fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err == nil && !entry.IsDir() {
			reportProgress(ctx)
			keys = append(keys, l.prefix+path)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("directory %s: %w", directory, err)
	}
	return keys, nil
}

// getPath returns the path of key in a local bucket.
func (l *location) getPath(key string) string { return filepath.Join(l.directory, l.bucketPrefix+key) }

// hasObject sends a GET. The refusal of a HEAD has no error code, which the SDK needs to correct a skewed clock.
func (l *location) hasObject(ctx context.Context, key string) (bool, error) {
	return callLocation(ctx, l.directory, func() (bool, error) {
		input, err := l.bucket.NewReader(ctx, key, nil)
		if IsNotFound(err) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		return true, input.Close()
	})
}

// writeObject stores the object durably, and only beside the marker.
func (l *location) writeObject(ctx context.Context, key string, shape uploadShape, write func(io.Writer) error) error {
	if err := l.checkMarker(ctx); err != nil {
		return err
	}
	return l.runCall(ctx, func() error { return l.writeAndSync(ctx, key, shape, write) })
}

func (l *location) writeAndSync(ctx context.Context, key string, shape uploadShape, write func(io.Writer) error) error {
	ctx, abort := context.WithCancel(ctx)
	defer abort()
	// The file driver never syncs, so its file is synced here. file stays nil with other drivers.
	var file *os.File
	output := new(checkpoint.SyncingWriter)
	writer, err := l.bucket.NewWriter(ctx, key, &blob.WriterOptions{
		ContentType: contentType, BufferSize: shape.partBytes, MaxConcurrency: shape.concurrency,
		BeforeWrite: func(convert func(any) bool) error {
			if !convert(&file) {
				return nil
			}
			output.File = file
			return file.Chmod(0o600)
		},
	})
	if err != nil {
		return err
	}
	output.Output = writer
	// The mount may have gone since the first check. The temporary file exists now, and is renamed by path, so any
	// later change of the mount fails the write.
	if file != nil {
		err = l.checkMarker(ctx)
	}
	if err == nil {
		err = write(output)
	}
	if err == nil && file != nil {
		err = file.Sync()
	}
	if err != nil {
		abort()
		_ = writer.Close() // It discards the object and reports the cancellation.
	} else {
		err = writer.Close()
	}
	if err != nil {
		return errors.Join(err, l.abortFailedUpload(ctx, key))
	}
	if file == nil {
		return nil
	}
	return l.syncAncestors(file.Name())
}

// syncAncestors makes the directory entries that lead to the file durable.
func (l *location) syncAncestors(name string) error {
	directory := name
	for range l.syncedDirectoryCount {
		directory = filepath.Dir(directory)
		if err := wal.SyncDirectory(l.fs, directory); err != nil {
			return err
		}
	}
	return nil
}

func (l *location) removeObject(ctx context.Context, key string) error {
	var err error
	if l.directory == "" {
		err = l.bucket.Delete(ctx, key)
	} else {
		err = l.runCall(ctx, func() error {
			return reclaim.RemoveFile(l.getPath(key), func() error { return l.bucket.Delete(ctx, key) })
		})
	}
	if err != nil && !IsNotFound(err) {
		return err
	}
	reportProgress(ctx)
	return nil
}

func (l *location) writeBytes(ctx context.Context, key string, data []byte) error {
	return l.writeObject(ctx, key, parallelUpload, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}
