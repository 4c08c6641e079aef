package tablefile

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"syscall"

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

// listFiles returns the file at location, or the data files below it by ascending name.
func listFiles(ctx context.Context, location string) (files []*file, err error) {
	opened, err := backup.OpenFileLocation(ctx, location)
	if err != nil {
		return nil, err
	}
	if opened.Bucket != nil {
		files, err = listObjects(ctx, opened, location)
	} else {
		files, err = listLocalFiles(opened.Path)
	}
	slices.SortFunc(files, func(first, second *file) int { return strings.Compare(first.name, second.name) })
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

// unescapePathPart keeps a text that its writer has not escaped, such as "50%".
func unescapePathPart(text string) string {
	if unescaped, err := url.PathUnescape(text); err == nil {
		return unescaped
	}
	return text
}

func parsePartitionValues(relativePath string) map[string]string {
	partitionValues := map[string]string{}
	elements := strings.Split(relativePath, "/")
	for _, element := range elements[:len(elements)-1] {
		if name, value, isPartition := strings.Cut(element, "="); isPartition {
			partitionValues[unescapePathPart(name)] = strings.TrimPrefix(unescapePathPart(value), hiveNullValue)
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
		open := func(context.Context) (fileReader, error) {
			opened, err := os.Open(path)
			if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
				return nil, fmt.Errorf("%w: %w", ErrInputChanged, err)
			}
			return localReader{opened, info}, err
		}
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

// listObjects returns the object that opened names, or else those below it.
func listObjects(ctx context.Context, opened backup.FileLocation, location string) (files []*file, err error) {
	objects, err := backup.ListObjects(ctx, opened.Bucket, opened.Path)
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", location, err)
	}
	for _, object := range objects {
		relativePath, isInDirectory := strings.CutPrefix(object.Key, opened.GetDirectoryPrefix())
		if isInDirectory {
			if err := checkTableFormat(location, relativePath); err != nil {
				return nil, err
			}
		}
		if isDirectoryMarker(object, objects) {
			continue
		}
		found := &file{name: fmt.Sprintf("s3://%s/%s", opened.BucketName, object.Key), size: object.Size}
		found.open = func(ctx context.Context) (fileReader, error) { return objectReader{ctx, opened.Bucket, object}, nil }
		if object.Key == opened.Path {
			return []*file{found}, nil
		}
		if isInDirectory && !isMetadata(relativePath) {
			found.partitionValues = parsePartitionValues(relativePath)
			files = append(files, found)
		}
	}
	return files, nil
}

// isDirectoryMarker reports whether object only stands for a directory. Some tools write it without the final slash.
func isDirectoryMarker(object *blob.ListObject, sortedObjects []*blob.ListObject) bool {
	directory := object.Key + "/"
	index := sort.Search(len(sortedObjects), func(index int) bool { return sortedObjects[index].Key >= directory })
	hasChildren := index < len(sortedObjects) && strings.HasPrefix(sortedObjects[index].Key, directory)
	return strings.HasSuffix(object.Key, "/") || object.Size == 0 && hasChildren
}
