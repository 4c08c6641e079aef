package backup

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/aws/smithy-go"
	"gocloud.dev/gcerrors"
)

// permanentError is a refusal that a repetition would get too.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

// permanentCodes are the errors of S3 that report a wrong configuration.
var permanentCodes = []string{"AccessDenied", "InvalidAccessKeyId", "NoSuchBucket", "SignatureDoesNotMatch"}

// IsPermanent reports whether err is a refusal, or shows a wrong URL or missing permissions. Other errors may be
// transient.
func IsPermanent(err error) bool {
	_, isRefusal := errors.AsType[permanentError](err)
	return isRefusal || errors.Is(err, fs.ErrPermission) || slices.Contains(permanentCodes, getS3ErrorCode(err))
}

// IsNotFound reports whether err says that an object does not exist.
func IsNotFound(err error) bool { return gcerrors.Code(err) == gcerrors.NotFound }

// getS3ErrorCode returns "" unless err is a response of S3.
func getS3ErrorCode(err error) string {
	if failure, isAPIError := errors.AsType[smithy.APIError](err); isAPIError {
		return failure.ErrorCode()
	}
	return ""
}
