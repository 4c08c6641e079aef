// Package fence makes calls whose delayed attempts cannot undo a later change.
//
// The caller reads a version before its first attempt, and sends it in every attempt. A server answers STALE_REQUEST
// if it cannot rule out that the request would undo a change that was made after that version. The same then holds for every
// other attempt with that version. See journal/fenced-calls.md.
package fence

import (
	"context"

	"github.com/bilmora/genpin/internal/apierror"
)

// Call returns the result of send for the result of readVersion. It repeats both after STALE_REQUEST, until ctx ends.
func Call[Version, Response any](
	ctx context.Context, readVersion func() (Version, error), send func(Version) (Response, error),
) (response Response, err error) {
	for {
		version, err := readVersion()
		if err != nil {
			return response, err
		}
		if response, err = send(version); apierror.GetReason(err) != apierror.StaleRequest || ctx.Err() != nil {
			return response, err
		}
	}
}
