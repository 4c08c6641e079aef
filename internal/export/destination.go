package export

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"
	"gocloud.dev/gcerrors"

	"github.com/bilmora/genpin/internal/backup"
)

// claimName is the file that an export creates first, and never removes. Only one of several exports can create it.
const claimName = "_claim"

var errClaimed = errors.New("expected a new or empty directory, but another export has begun there")

// destination is the location of an export.
type destination struct {
	bucket *blob.Bucket
	// directory is empty for S3.
	directory string
}

// openEmptyDestination fails if location has a file. It creates a local directory.
func openEmptyDestination(ctx context.Context, location string) (d destination, err error) {
	opened, err := backup.OpenFileLocation(ctx, location)
	if err != nil {
		return d, err
	}
	if opened.Bucket != nil {
		d.bucket = blob.PrefixedBucket(opened.Bucket, opened.GetDirectoryPrefix())
		return d, d.checkBucketIsEmpty(ctx)
	}
	if d.directory, err = createDirectory(opened.Path); err != nil {
		return d, err
	}
	d.bucket, err = fileblob.OpenBucket(d.directory, &fileblob.Options{
		DirFileMode: 0o700, NoTempDir: true, Metadata: fileblob.MetadataDontWrite,
	})
	if err != nil {
		return d, err
	}
	return d, d.checkDirectoryIsEmpty()
}

// createDirectory returns the absolute path of the directory, without links. The file driver would resolve ".." by the
// text of the path and of $PWD, and so could write to another directory than the one that was checked.
func createDirectory(path string) (string, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return "", err
	}
	if !filepath.IsAbs(path) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = workingDirectory + "/" + path
	}
	return filepath.EvalSymlinks(path)
}

func newNotEmptyError(name string) error {
	return fmt.Errorf("expected a new or empty directory, but it has %q", name)
}

func (d destination) checkBucketIsEmpty(ctx context.Context) error {
	objects, err := backup.ListObjects(ctx, d.bucket, "")
	for _, object := range objects {
		if isDirectoryMarker := object.Size == 0 && (object.Key == "" || strings.HasSuffix(object.Key, "/")); !isDirectoryMarker {
			return newNotEmptyError(object.Key)
		}
	}
	return err
}

// checkDirectoryIsEmpty replaces the file driver's listing, which finds nothing behind a symbolic link.
func (d destination) checkDirectoryIsEmpty() error {
	return fs.WalkDir(os.DirFS(d.directory), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case !entry.IsDir():
			return newNotEmptyError(path)
		case path == "lost+found": // Only root can read it.
			return fs.SkipDir
		}
		return nil
	})
}

// claim succeeds at most once for a location, in all processes.
func (d destination) claim(ctx context.Context) error {
	if d.directory != "" {
		file, err := os.OpenFile(filepath.Join(d.directory, claimName), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if errors.Is(err, fs.ErrExist) {
			return errClaimed
		} else if err != nil {
			return err
		}
		return file.Close()
	}
	exportID := []byte(rand.Text())
	err := d.bucket.WriteAll(ctx, claimName, exportID, &blob.WriterOptions{IfNotExist: true})
	if gcerrors.Code(err) != gcerrors.FailedPrecondition {
		return err
	}
	// The SDK repeats a request whose response was lost, so the object can be this export's own.
	if ownerID, err := d.bucket.ReadAll(ctx, claimName); err != nil || !bytes.Equal(ownerID, exportID) {
		return errors.Join(errClaimed, err)
	}
	return nil
}
