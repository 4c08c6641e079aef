package client

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"

	"github.com/bilmora/genpin/internal/apierror"
)

// ErrOutcomeUnknown wraps the error of a transaction or chunk that may have been saved, or may still be. After every other
// error, it is never applied.
var ErrOutcomeUnknown = errors.New("genpin: the outcome of the write is unknown")

// ErrProducerFailed wraps the error of a transaction that was not saved because an earlier one failed.
var ErrProducerFailed = errors.New("genpin: an earlier transaction of the stream failed")

// isRefusal reports whether err proves that the attempt which got it had no effect.
func isRefusal(err error) bool {
	switch apierror.GetReason(err) {
	case apierror.InvalidArgument, apierror.LimitExceeded, apierror.StreamFenced, apierror.StreamNotFound, apierror.SequenceGap,
		apierror.StreamBehind, apierror.BackfillEnded, apierror.Overloaded, apierror.Unauthenticated, apierror.PermissionDenied,
		apierror.UpgradeIncomplete, apierror.CapabilityMissing, apierror.StaleRequest:
		return true
	}
	return false
}

// trackAttempts returns method, which then sets hasUnansweredAttempt after each attempt that was not refused.
func trackAttempts[Service, Request, Response any](
	method unaryMethod[Service, Request, Response], hasUnansweredAttempt *bool,
) unaryMethod[Service, Request, Response] {
	return func(service Service, ctx context.Context, request Request, options ...grpc.CallOption) (Response, error) {
		response, err := method(service, ctx, request, options...)
		*hasUnansweredAttempt = *hasUnansweredAttempt || !isRefusal(err)
		return response, err
	}
}

func newOutcomeUnknown(cause error) error { return fmt.Errorf("%w: %w", ErrOutcomeUnknown, cause) }

// newProducerFailed returns the error of a transaction that is not saved because its producer has failed with cause.
func newProducerFailed(cause error) error {
	if errors.Is(cause, ErrClosed) {
		return cause
	}
	return fmt.Errorf("%w: %w", ErrProducerFailed, cause)
}
