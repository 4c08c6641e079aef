package tablefile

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
	"strings"

	"gocloud.dev/blob"

	"github.com/bilmora/genpin/internal/backup"
)

// hiveNullValue is the directory name with which Spark, Hive and DuckDB partition by NULL.
const hiveNullValue = "__HIVE_DEFAULT_PARTITION__"

// file is one local file or object.
type file struct {
	name string
	size int64
	open func(context.Context) (fileReader, error)
	// partitionValues has the columns that the file's directories give, as in "month=7/part-0.parquet".
	partitionValues map[string]string
}

type fileReader interface {
	io.ReaderAt
	io.Closer
}

// listFiles returns the file at location, or the data files below it by ascending name.
func listFiles(ctx context.Context, location string) (files []*file, err error) {
	if strings.HasPrefix(location, "s3://") {
		files, err = listObjects(ctx, location)
	} else {
		files, err = listLocalFiles(location)
	}
	if err == nil && len(files) == 0 {
		err = fmt.Errorf("%s has no data file", location)
	}
	return files, err
}

// isMetadata reports whether a path within a directory is that of a marker, a checksum or unfinished output.
func isMetadata(relativePath string) bool {
	return slices.ContainsFunc(strings.Split(relativePath, "/"), func(element string) bool {
		isPartition := strings.Contains(element, "=")
		return strings.HasPrefix(element, ".") || strings.HasPrefix(element, "_") && !isPartition
	})
}

// checkTableFormat refuses the directories of table formats, whose files include deleted rows, and of a running job.
func checkTableFormat(location, relativePath string) error {
	for element := range strings.SplitSeq(relativePath, "/") {
		switch element {
		case "_delta_log", ".hoodie":
			return fmt.Errorf("%s has %s, so its files can hold deleted rows; export the table as plain Parquet", location, element)
		case "_temporary":
			return fmt.Errorf("%s has _temporary, so the job that writes it has not finished", location)
		}
	}
	return nil
}

func parsePartitionValues(relativePath string) map[string]string {
	partitionValues := map[string]string{}
	elements := strings.Split(relativePath, "/")
	for _, element := range elements[:len(elements)-1] {
		name, escaped, isPartition := strings.Cut(element, "=")
		if value, err := url.PathUnescape(escaped); isPartition && err == nil {
			partitionValues[name] = strings.TrimPrefix(value, hiveNullValue)
		}
	}
	return partitionValues
}

func listLocalFiles(location string) (files []*file, err error) {
	addFile := func(path, relativePath string) error {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		if !info.Mode().IsRegular() {
			return fmt.Errorf("%s is not a regular file, and the input is read more than once", path)
		}
		open := func(context.Context) (fileReader, error) { return os.Open(path) }
		files = append(files, &file{path, info.Size(), open, parsePartitionValues(relativePath)})
		return nil
	}
	if info, err := os.Stat(location); err != nil || !info.IsDir() {
		return files, addFile(location, "")
	}
	err = fs.WalkDir(os.DirFS(location), ".", func(relativePath string, entry fs.DirEntry, err error) error {
		if err := errors.Join(err, checkTableFormat(location, relativePath)); err != nil {
			return err
		}
		if entry.IsDir() || isMetadata(relativePath) {
			return nil
		}
		return addFile(filepath.Join(location, relativePath), relativePath)
	})
	return files, err
}

// listObjects takes a URL whose path is a key or a directory, and whose query has the options of backup_url.
func listObjects(ctx context.Context, location string) (files []*file, err error) {
	bucketURL, err := url.Parse(location)
	if err != nil {
		return nil, err
	}
	key := strings.Trim(bucketURL.Path, "/")
	bucketURL.Path = ""
	// A bucket of S3 holds nothing that must be closed.
	bucket, err := blob.OpenBucket(ctx, bucketURL.String())
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", location, err)
	}
	backup.ConfigureS3Client(bucket, bucketURL.String())
	directory := strings.TrimPrefix(key+"/", "/")
	for objects := bucket.List(&blob.ListOptions{Prefix: key}); ; {
		object, err := objects.Next(ctx)
		if errors.Is(err, io.EOF) {
			return files, nil
		}
		if err != nil {
			return nil, fmt.Errorf("list %s: %w", location, err)
		}
		found := &file{name: fmt.Sprintf("s3://%s/%s", bucketURL.Host, object.Key), size: object.Size}
		found.open = func(ctx context.Context) (fileReader, error) { return objectReader{ctx, bucket, object}, nil }
		if object.Key == key {
			return []*file{found}, nil
		}
		relativePath, isInDirectory := strings.CutPrefix(object.Key, directory)
		if !isInDirectory || strings.HasSuffix(object.Key, "/") {
			continue
		}
		if err := checkTableFormat(location, relativePath); err != nil {
			return nil, err
		}
		if !isMetadata(relativePath) {
			found.partitionValues = parsePartitionValues(relativePath)
			files = append(files, found)
		}
	}
}

// objectReader makes one request for each read, so its callers read large ranges.
type objectReader struct {
	ctx    context.Context
	bucket *blob.Bucket
	object *blob.ListObject
}

// ReadAt implements io.ReaderAt.
func (r objectReader) ReadAt(buffer []byte, offset int64) (int, error) {
	length := min(int64(len(buffer)), r.object.Size-offset)
	if length <= 0 {
		return 0, io.EOF
	}
	body, err := r.bucket.NewRangeReader(r.ctx, r.object.Key, offset, length, nil)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	byteCount, err := io.ReadFull(body, buffer[:length])
	if err == nil && byteCount < len(buffer) {
		err = io.EOF
	}
	return byteCount, err
}

// Close implements io.Closer.
func (objectReader) Close() error { return nil }
