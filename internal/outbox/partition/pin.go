package partition

import "github.com/bilmora/genpin/internal/outboxpb"

// Pin is a range of released entries that an uncommitted transaction keeps in the log, beginning with its first part.
type Pin struct {
	Record                  *outboxpb.StreamRecord
	FirstOffset, LastOffset uint64
	// OwnBytes is the size of the transaction's parts in the range.
	OwnBytes uint64
}

// ListPins returns a Pin for each uncommitted transaction that limited the result of the last ReleaseEntries.
func (s *State) ListPins() (pins []Pin) {
	for _, stream := range s.Streams {
		if len(stream.stagedParts) == 0 || stream.stagedParts[0].Offset > s.releasedOffset {
			continue
		}
		pin := Pin{Record: stream.Record, FirstOffset: stream.stagedParts[0].Offset, LastOffset: s.releasedOffset}
		for _, part := range stream.stagedParts {
			if part.Offset <= pin.LastOffset {
				pin.OwnBytes += part.Size
			}
		}
		pins = append(pins, pin)
	}
	return pins
}

// PlanDiscard returns the record that discards the transaction that staging describes, or nil if that has ended.
func (l *Leader) PlanDiscard(staging *outboxpb.StreamRecord) *outboxpb.StreamRecord {
	current := l.GetRecord(staging.Name)
	if current.GetStagedPartCount() == 0 || current.Epoch != staging.Epoch || current.NextSequence != staging.NextSequence {
		return nil
	}
	record := newNextEpoch(current)
	// By repeating its request, the producer can get the new epoch without fencing a successor.
	record.OpenRequestId = current.OpenRequestId
	return record
}
