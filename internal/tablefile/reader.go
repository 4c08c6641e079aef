package tablefile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"gocloud.dev/blob"
	"gocloud.dev/gcerrors"
)

// ErrInputChanged reports that a file is no longer the version that was listed.
var ErrInputChanged = errors.New("the input has changed while it was being loaded")

// fileReader returns only bytes of the listed version of its file, and otherwise ErrInputChanged.
type fileReader interface {
	io.ReaderAt
	io.Closer
}

// localReader identifies a version by its inode, size and modification time.
type localReader struct {
	*os.File
	listed fs.FileInfo
}

// ReadAt implements io.ReaderAt.
func (r localReader) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, readErr := r.File.ReadAt(buffer, offset)
	current, err := r.Stat()
	if err != nil {
		return 0, err
	}
	if !os.SameFile(current, r.listed) || current.Size() != r.listed.Size() || !current.ModTime().Equal(r.listed.ModTime()) {
		return 0, ErrInputChanged
	}
	return byteCount, readErr
}

// objectReader identifies a version by its ETag and size. It makes one request for each read, so its callers read large ranges.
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
	if isMissingRange(err) {
		return 0, fmt.Errorf("%w: %w", ErrInputChanged, err)
	}
	if err != nil {
		return 0, err
	}
	defer body.Close()
	var listed types.Object
	var response s3.GetObjectOutput
	r.object.As(&listed)
	body.As(&response)
	if body.Size() != r.object.Size || unquoteETag(response.ETag) != unquoteETag(listed.ETag) {
		return 0, ErrInputChanged
	}
	byteCount, err := io.ReadFull(body, buffer[:length])
	switch {
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		// Decoders take both for the end of the file.
		return 0, errors.New("the response for the object ended early")
	case err == nil && byteCount < len(buffer):
		return byteCount, io.EOF
	}
	return byteCount, err
}

// isMissingRange reports whether err says that the object was removed or shortened.
func isMissingRange(err error) bool {
	response, hasResponse := errors.AsType[*smithyhttp.ResponseError](err)
	return gcerrors.Code(err) == gcerrors.NotFound || hasResponse && response.HTTPStatusCode() == http.StatusRequestedRangeNotSatisfiable
}

// Close implements io.Closer.
func (objectReader) Close() error { return nil }

func unquoteETag(etag *string) string { return strings.Trim(aws.ToString(etag), `"`) }
