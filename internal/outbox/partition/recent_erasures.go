package partition

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outboxpb"
)

const erasureDigestBytes = 16

// ComputeErasureDigest identifies a set of entity ids.
func ComputeErasureDigest(entityIDs []string) []byte {
	var encoded []byte
	for _, id := range slices.Compact(slices.Sorted(slices.Values(entityIDs))) {
		encoded = protowire.AppendString(encoded, id)
	}
	digest := sha256.Sum256(encoded)
	return digest[:erasureDigestBytes]
}

// recentErasures has the latest entries of Erase calls.
//
// Invariant: every such entry of the log whose head_generation exceeds forgottenGeneration is in records.
type recentErasures struct {
	// records are immutable, and oldest first.
	records             []*outboxpb.ErasureRecord
	forgottenGeneration uint64
}

// applyEntry accounts for the entry at offset.
func (r *recentErasures) applyEntry(offset uint64, header *outboxpb.EntryHeader) {
	if record := header.Erasure; record != nil {
		r.records = append(r.records, &outboxpb.ErasureRecord{Digest: record.Digest, HeadGeneration: record.HeadGeneration, Offset: offset})
		if len(r.records) > limits.RetainedErasures {
			r.forgottenGeneration = max(r.forgottenGeneration, r.records[0].HeadGeneration)
			r.records = r.records[1:]
		}
	}
	// A digest confirms a guess of the erased ids, so it leaves the files in the same round as they do.
	if round := header.ErasureGeneration; round != 0 {
		r.records = slices.DeleteFunc(r.records, func(record *outboxpb.ErasureRecord) bool {
			if record.HeadGeneration >= round {
				return false
			}
			r.forgottenGeneration = max(r.forgottenGeneration, record.HeadGeneration)
			return true
		})
	}
}

func (r *recentErasures) clone() recentErasures {
	return recentErasures{slices.Clone(r.records), r.forgottenGeneration}
}

// findRecord returns the first erasure with digest that was proposed at or after the generation marker, or nil.
func (r *recentErasures) findRecord(digest []byte, marker uint64) *outboxpb.ErasureRecord {
	for _, record := range r.records {
		if record.HeadGeneration >= marker && bytes.Equal(record.Digest, digest) {
			return record
		}
	}
	return nil
}

// CheckErasure reports whether the log has an erasure with digest that follows every write up to the generation marker.
// It returns STALE_REQUEST if that is no longer known.
func (l *Leader) CheckErasure(digest []byte, marker uint64) (isDuplicate bool, err error) {
	if l.erasures.findRecord(digest, marker) != nil {
		return true, nil
	}
	if marker <= l.erasures.forgottenGeneration {
		return false, apierror.New(apierror.StaleRequest, "source_marker is %d, but the erasures through generation %d are no longer "+
			"retained; repeat the call with a new marker", marker, l.erasures.forgottenGeneration)
	}
	return false, nil
}

// FindErasureOffset returns the offset of the entry of which CheckErasure has found a duplicate. If that is no longer known,
// it returns an upper bound.
func (s *State) FindErasureOffset(digest []byte, marker uint64) (offset uint64, isExact bool) {
	if record := s.erasures.findRecord(digest, marker); record != nil {
		return record.Offset, true
	}
	return s.GetEnd().Offset, false
}
