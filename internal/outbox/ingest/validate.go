// Package ingest refuses appends that are invalid or above a limit, and converts the others to the bodies of log
// entries. It does no I/O.
//
// Invariant: the work and memory that a request costs before it is refused grow at most linearly with its size,
// and nothing is decoded of a request that is above a limit. A request that waits takes a small multiple of its
// charge (ComputeCharge), whatever its events contain.
package ingest

import (
	"cmp"
	"unicode/utf8"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
)

// CheckAppend checks what depends neither on the schema nor on the stream's state.
func CheckAppend(request *genpinv1.AppendRequest) error {
	eventCount := 0
	for _, transaction := range request.Transactions {
		eventCount += max(len(transaction.GetEvents()), 1)
	}
	status := request.GetSourceStatus()
	switch {
	case eventCount > limits.MaxEventsPerRequest:
		return apierror.NewLimitExceeded("transactions", eventCount, limits.MaxEventsPerRequest, "events")
	case request.Stream == "":
		return checkOneOffAppend(request)
	case request.Epoch == 0:
		return apierror.NewInvalidField("epoch", 0, "expected the epoch that OpenStream returned")
	case request.FirstSequence == 0:
		return apierror.NewInvalidField("first_sequence", 0, "sequence numbers begin at 1")
	case eventCount == 0 && request.Part == nil && request.CheckpointSequence == 0:
		return apierror.NewInvalidField("checkpoint_sequence", 0, "a request without transactions needs a number above that of the previous one")
	case len(status) > limits.MaxSourceStatusBytes:
		return apierror.NewLimitExceeded("source_status", len(status), limits.MaxSourceStatusBytes, "bytes")
	case !utf8.ValidString(status):
		return apierror.NewInvalidField("source_status", status, "expected UTF-8")
	}
	return cmp.Or(CheckName("stream", request.Stream), checkPosition("source_checkpoint", request.SourceCheckpoint), checkPart(request))
}

func checkOneOffAppend(request *genpinv1.AppendRequest) error {
	const hint = "a one-off append has none; set stream"
	switch {
	case request.Epoch != 0:
		return apierror.NewInvalidField("epoch", request.Epoch, hint)
	case request.FirstSequence != 0:
		return apierror.NewInvalidField("first_sequence", request.FirstSequence, hint)
	case len(request.SourceCheckpoint) > 0:
		return apierror.NewInvalidField("source_checkpoint", string(request.SourceCheckpoint), hint)
	case request.SourceMarker != 0:
		return apierror.NewInvalidField("source_marker", request.SourceMarker, hint)
	case request.SourceStatus != nil:
		return apierror.NewInvalidField("source_status", *request.SourceStatus, hint)
	case request.Part != nil:
		return apierror.NewInvalidField("part", request.Part.Number, hint)
	case len(request.Transactions) == 0:
		return apierror.NewInvalidField("transactions", "", "a one-off append needs at least one transaction")
	}
	return nil
}

func checkPart(request *genpinv1.AppendRequest) error {
	const hint = "only the part that commits can have one"
	part := request.Part
	switch {
	case part == nil:
		return nil
	case len(request.Transactions) > 0:
		return apierror.NewInvalidField("transactions", len(request.Transactions), "a request with a part has no transactions")
	case part.Number == 0:
		return apierror.NewInvalidField("part.number", 0, "part numbers begin at 1")
	case len(part.Events) > limits.MaxEventsPerRequest:
		return apierror.NewLimitExceeded("part.events", len(part.Events), limits.MaxEventsPerRequest, "events")
	case part.Commit && len(part.Events) > 0:
		return apierror.NewInvalidField("part.events", len(part.Events), "the part that commits has no events")
	case part.Commit && len(part.ResumePosition) > 0:
		return apierror.NewInvalidField("part.resume_position", string(part.ResumePosition), "the part that commits has none")
	case !part.Commit && len(request.SourceCheckpoint) > 0:
		return apierror.NewInvalidField("source_checkpoint", string(request.SourceCheckpoint), hint)
	case !part.Commit && request.SourceMarker != 0:
		return apierror.NewInvalidField("source_marker", request.SourceMarker, hint)
	}
	return checkPosition("part.resume_position", part.ResumePosition)
}

// CheckChunk checks what depends neither on the schema nor on the backfill's state.
func CheckChunk(chunk *genpinv1.BackfillChunk) error {
	err := cmp.Or(entry.CheckStore(chunk.Store), checkPosition("source_checkpoint", chunk.SourceCheckpoint), checkPosition("resume_position", chunk.ResumePosition))
	switch {
	case err != nil:
		return err
	case chunk.Sequence == 0:
		return apierror.NewInvalidField("sequence", 0, "sequence numbers begin at 1")
	case len(chunk.Events) > limits.MaxEventsPerRequest:
		return apierror.NewLimitExceeded("events", len(chunk.Events), limits.MaxEventsPerRequest, "events")
	case chunk.LiveStream != "" || len(chunk.SourceCheckpoint) > 0:
		return CheckName("live_stream", chunk.LiveStream)
	}
	return nil
}

// CheckName is schema.CheckName with an untyped nil result.
func CheckName(field, name string) error {
	if err := schema.CheckName(field, name); err != nil {
		return err
	}
	return nil
}

func checkPosition(field string, position []byte) error {
	if len(position) > limits.MaxSourceCheckpointBytes {
		return apierror.NewLimitExceeded(field, len(position), limits.MaxSourceCheckpointBytes, "bytes")
	}
	return nil
}
