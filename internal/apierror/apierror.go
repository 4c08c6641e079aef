// Package apierror builds genpin's errors and converts them between Go errors, gRPC statuses
// with ErrorInfo, and the Error message that streams and batches carry.
package apierror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// Domain is the ErrorInfo domain of every genpin error.
const Domain = "genpin"

// Reason is the stable identifier of a kind of error.
type Reason string

// The reasons. docs/api.md says what a caller should do about each.
const (
	InvalidArgument        Reason = "INVALID_ARGUMENT"
	LimitExceeded          Reason = "LIMIT_EXCEEDED"
	Overloaded             Reason = "OVERLOADED"
	DiskFull               Reason = "DISK_FULL"
	LeaseExpired           Reason = "LEASE_EXPIRED"
	GenerationNotPublished Reason = "GENERATION_NOT_PUBLISHED"
	StalenessExceeded      Reason = "STALENESS_EXCEEDED"
	InvalidItem            Reason = "INVALID_ITEM"
	ReverseEdgesIncomplete Reason = "REVERSE_EDGES_INCOMPLETE"
	CapabilityMissing      Reason = "CAPABILITY_MISSING"
	SourceLagging          Reason = "SOURCE_LAGGING"
	StoreLagging           Reason = "STORE_LAGGING"
	StoreUnavailable       Reason = "STORE_UNAVAILABLE"
	CoordinatorUnavailable Reason = "COORDINATOR_UNAVAILABLE"
	OutboxUnavailable      Reason = "OUTBOX_UNAVAILABLE"
	ClusterClosed          Reason = "CLUSTER_CLOSED"
	NotLeader              Reason = "NOT_LEADER"
	StreamFenced           Reason = "STREAM_FENCED"
	StaleRequest           Reason = "STALE_REQUEST"
	StreamNotFound         Reason = "STREAM_NOT_FOUND"
	SequenceGap            Reason = "SEQUENCE_GAP"
	StreamBehind           Reason = "STREAM_BEHIND"
	BackfillConflict       Reason = "BACKFILL_CONFLICT"
	BackfillEnded          Reason = "BACKFILL_ENDED"
	HistoryTrimmed         Reason = "HISTORY_TRIMMED"
	HistoryMismatch        Reason = "HISTORY_MISMATCH"
	Unauthenticated        Reason = "UNAUTHENTICATED"
	PermissionDenied       Reason = "PERMISSION_DENIED"
	IdentityMismatch       Reason = "IDENTITY_MISMATCH"
	UpgradeIncomplete      Reason = "UPGRADE_INCOMPLETE"
	Internal               Reason = "INTERNAL"
)

var codeByReason = map[Reason]codes.Code{
	InvalidArgument:        codes.InvalidArgument,
	LimitExceeded:          codes.InvalidArgument,
	Overloaded:             codes.ResourceExhausted,
	DiskFull:               codes.ResourceExhausted,
	LeaseExpired:           codes.FailedPrecondition,
	GenerationNotPublished: codes.FailedPrecondition,
	StalenessExceeded:      codes.FailedPrecondition,
	InvalidItem:            codes.FailedPrecondition,
	ReverseEdgesIncomplete: codes.FailedPrecondition,
	CapabilityMissing:      codes.FailedPrecondition,
	SourceLagging:          codes.FailedPrecondition,
	StoreLagging:           codes.Unavailable,
	StoreUnavailable:       codes.Unavailable,
	CoordinatorUnavailable: codes.Unavailable,
	OutboxUnavailable:      codes.Unavailable,
	ClusterClosed:          codes.FailedPrecondition,
	NotLeader:              codes.Unavailable,
	StreamFenced:           codes.Aborted,
	StaleRequest:           codes.Aborted,
	StreamNotFound:         codes.NotFound,
	SequenceGap:            codes.FailedPrecondition,
	StreamBehind:           codes.FailedPrecondition,
	BackfillConflict:       codes.AlreadyExists,
	BackfillEnded:          codes.FailedPrecondition,
	HistoryTrimmed:         codes.OutOfRange,
	HistoryMismatch:        codes.DataLoss,
	Unauthenticated:        codes.Unauthenticated,
	PermissionDenied:       codes.PermissionDenied,
	IdentityMismatch:       codes.Unavailable,
	UpgradeIncomplete:      codes.FailedPrecondition,
	Internal:               codes.Internal,
}

// Metadata keys.
const (
	KeyStore               = "store"
	KeyShard               = "shard"
	KeyRequestedGeneration = "requested_generation"
	KeyAvailableGeneration = "available_generation"
	KeyStream              = "stream"
	KeyRow                 = "row"
	KeyColumn              = "column"
	KeySourceStatus        = "source_status"
	KeyField               = "field"
	KeyValue               = "value"
	KeyLeader              = "leader" // the leader's node name, with NotLeader
)

// maxQuotedValueLength bounds the part of a refused value that an error repeats.
const maxQuotedValueLength = 80

// A status travels in headers, the message twice, and gRPC's C core resets a stream whose headers exceed 8 KiB.
const (
	maxStatusMessageBytes  = 2048
	maxStatusMetadataBytes = 768
)

// Error is a genpin error. A gRPC handler can return it as it is.
type Error struct {
	Code codes.Code
	// Reason is empty for an error that did not come from genpin, such as a broken connection.
	Reason   Reason
	Message  string
	Metadata map[string]string
}

// New returns an error with the status code that belongs to reason.
func New(reason Reason, format string, arguments ...any) *Error {
	return &Error{Code: codeByReason[reason], Reason: reason, Message: fmt.Sprintf(format, arguments...)}
}

// NewInvalidField reports that field has an unacceptable value; format describes what was expected.
func NewInvalidField(field string, value any, format string, arguments ...any) *Error {
	text := fmt.Sprint(value)
	if len(text) > maxQuotedValueLength {
		text = text[:maxQuotedValueLength] + "..."
	}
	text = strings.ToValidUTF8(text, "\uFFFD")
	return New(InvalidArgument, "%s is %q: %s", field, text, fmt.Sprintf(format, arguments...)).
		With(KeyField, field).With(KeyValue, text)
}

// NewLimitExceeded reports that the size of field, counted in unit, is above limit.
func NewLimitExceeded(field string, size, limit int, unit string) *Error {
	return New(LimitExceeded, "%s has %d %s: the limit is %d", field, size, unit, limit).
		With(KeyField, field).With(KeyValue, strconv.Itoa(size))
}

// GetStoreName returns "feature", "graph" or "document".
func GetStoreName(store genpinv1.Store) string {
	return strings.ToLower(strings.TrimPrefix(store.String(), "STORE_"))
}

// With returns a copy of e with one more metadata entry.
func (e *Error) With(key, value string) *Error {
	result := *e
	result.Metadata = make(map[string]string, len(e.Metadata)+1)
	maps.Copy(result.Metadata, e.Metadata)
	result.Metadata[key] = value
	return &result
}

// WithShard returns a copy of e whose message and metadata name a store and shard.
func (e *Error) WithShard(store genpinv1.Store, shard int) *Error {
	result := e.With(KeyStore, GetStoreName(store)).With(KeyShard, strconv.Itoa(shard))
	result.Message = fmt.Sprintf("%s store shard %d: %s", GetStoreName(store), shard, e.Message)
	return result
}

// WithGenerations returns a copy of e whose metadata has the requested and the available generation.
func (e *Error) WithGenerations(requested, available uint64) *Error {
	return e.With(KeyRequestedGeneration, strconv.FormatUint(requested, 10)).
		With(KeyAvailableGeneration, strconv.FormatUint(available, 10))
}

// WithFieldPrefix returns a copy of a field error for the enclosing message: prefix is
// prepended to the field's path.
func (e *Error) WithFieldPrefix(prefix string) *Error {
	result := e.With(KeyField, prefix+e.Metadata[KeyField])
	result.Message = prefix + e.Message
	return result
}

func (e *Error) Error() string {
	if e.Reason == "" {
		return e.Code.String() + ": " + e.Message
	}
	return string(e.Reason) + ": " + e.Message
}

// GRPCStatus converts e to a status with an ErrorInfo detail. Long texts lose their middle.
func (e *Error) GRPCStatus() *status.Status {
	// Percent-encoding triples some bytes of the message.
	messageLimit := maxStatusMessageBytes
	if strings.ContainsFunc(e.Message, func(r rune) bool { return r < ' ' || r > '~' || r == '%' }) {
		messageLimit /= 2
	}
	plain := status.New(e.Code, truncateText(e.Message, messageLimit))
	if e.Reason == "" {
		return plain
	}
	metadata := maps.Clone(e.Metadata)
	for key, value := range metadata {
		metadata[key] = truncateText(value, maxStatusMetadataBytes)
	}
	detailed, err := plain.WithDetails(&errdetails.ErrorInfo{Domain: Domain, Reason: string(e.Reason), Metadata: metadata})
	if err != nil {
		return plain
	}
	return detailed
}

// truncateText returns valid UTF-8 with the beginning and the end of text, of about maxBytes at most.
func truncateText(text string, maxBytes int) string {
	text = strings.ToValidUTF8(text, "\uFFFD")
	if len(text) <= maxBytes {
		return text
	}
	return strings.ToValidUTF8(text[:maxBytes/2]+"..."+text[len(text)-maxBytes/2:], "")
}

// Is makes errors.Is match the context error that corresponds to e's code.
func (e *Error) Is(target error) bool {
	return e.Code == codes.DeadlineExceeded && target == context.DeadlineExceeded ||
		e.Code == codes.Canceled && target == context.Canceled
}

// ToProto converts e to its form inside a stream or batch.
func (e *Error) ToProto() *genpinv1.Error {
	return &genpinv1.Error{Code: uint32(e.Code), Reason: string(e.Reason), Message: e.Message, Metadata: e.Metadata}
}

// FromProto is the inverse of ToProto.
func FromProto(message *genpinv1.Error) *Error {
	return &Error{Code: codes.Code(message.Code), Reason: Reason(message.Reason), Message: message.Message, Metadata: message.Metadata}
}

// FromError converts any non-nil error: an *Error, a gRPC status, a context error or another.
func FromError(err error) *Error {
	if result, ok := errors.AsType[*Error](err); ok {
		return result
	}
	converted, ok := status.FromError(err)
	if !ok {
		converted = status.FromContextError(err)
	}
	result := &Error{Code: converted.Code(), Message: converted.Message()}
	for _, detail := range converted.Details() {
		if info, ok := detail.(*errdetails.ErrorInfo); ok && info.Domain == Domain {
			result.Reason, result.Metadata = Reason(info.Reason), info.Metadata
		}
	}
	return result
}

// GetReason returns the reason of err, or "" if err is nil or has none.
func GetReason(err error) Reason {
	if err == nil {
		return ""
	}
	return FromError(err).Reason
}

// IsTransient reports whether err says that a node is unavailable or overloaded, so that the same call can succeed later.
func IsTransient(err error) bool {
	reason := GetReason(err)
	return err != nil && reason != IdentityMismatch && (FromError(err).Code == codes.Unavailable || reason == Overloaded)
}
