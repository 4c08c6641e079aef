package storewire

import (
	"encoding/binary"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bilmora/genpin/internal/wire"
)

// FindSearchError returns the encoded genpinv1.Error of a SearchResult, or nil.
func FindSearchError(encoded []byte) (encodedError []byte, isWellFormed bool) {
	return findBytes(encoded, SearchResultError)
}

// SearchSummary has the fields of a SearchResult other than its hits and its error.
type SearchSummary struct {
	IsDeclined           bool
	InvalidDocumentCount uint64
	MissingVectorCount   uint64
	HasAppliedPredicate  bool
	HasAppliedVectorName bool
	// KeywordWeights is encoded, and nil if the result has none.
	KeywordWeights []byte
}

// DecodeSearchSummary reads an encoded SearchResult, which the summary aliases.
func DecodeSearchSummary(encoded []byte) (summary SearchSummary) {
	for fields := (wire.Reader{Rest: encoded}); fields.Next(); {
		switch fields.Number {
		case SearchResultInvalidDocumentCount:
			summary.InvalidDocumentCount = fields.Integer
		case SearchResultMissingVectorCount:
			summary.MissingVectorCount = fields.Integer
		case SearchResultHasAppliedPredicate:
			summary.HasAppliedPredicate = fields.Integer != 0
		case SearchResultHasAppliedVectorName:
			summary.HasAppliedVectorName = fields.Integer != 0
		case SearchResultIsDeclined:
			summary.IsDeclined = fields.Integer != 0
		case SearchResultKeywordWeights:
			summary.KeywordWeights = fields.Bytes
		}
	}
	return summary
}

// HitReader iterates over the hits of one SearchResult.
type HitReader struct {
	// Rest is the input after the current hit.
	Rest  []byte
	ID    []byte
	Value []byte
	Score float32
	// RankScore is Score unless the hit has a rank_score.
	RankScore   float32
	Generation  uint64
	IsMalformed bool
}

// Next advances to the next hit and reports whether there is one.
func (h *HitReader) Next() bool {
	result := wire.Reader{Rest: h.Rest}
	for result.Next() {
		if result.Number != SearchResultHits {
			continue
		}
		*h = HitReader{Rest: result.Rest}
		fields := wire.Reader{Rest: h.decodeUsualFields(result.Bytes)}
		hasRankScore := false
		for fields.Next() {
			switch fields.Number {
			case HitRankScore:
				h.RankScore = math.Float32frombits(uint32(fields.Integer))
				hasRankScore = true
			case HitID:
				h.ID = fields.Bytes
			case HitScore:
				h.Score = math.Float32frombits(uint32(fields.Integer))
			case HitGeneration:
				h.Generation = fields.Integer
			case HitValue:
				h.Value = fields.Bytes
			}
		}
		if !hasRankScore {
			h.RankScore = h.Score
		}
		h.IsMalformed = fields.IsMalformed
		return !h.IsMalformed
	}
	h.IsMalformed = result.IsMalformed
	return false
}

// decodeUsualFields decodes a short id, a score and a generation if the hit begins with them, and returns the rest.
func (h *HitReader) decodeUsualFields(hit []byte) (rest []byte) {
	const (
		idTag         = HitID<<3 | byte(protowire.BytesType)
		scoreTag      = HitScore<<3 | byte(protowire.Fixed32Type)
		generationTag = HitGeneration<<3 | byte(protowire.VarintType)
	)
	if len(hit) < 2 || hit[0] != idTag || hit[1] >= 0x80 {
		return hit
	}
	idEnd := 2 + int(hit[1])
	if len(hit) < idEnd+7 || hit[idEnd] != scoreTag || hit[idEnd+5] != generationTag {
		return hit
	}
	generation, size := binary.Uvarint(hit[idEnd+6:])
	if size <= 0 {
		return hit
	}
	h.ID = hit[2:idEnd:idEnd]
	h.Score = math.Float32frombits(binary.LittleEndian.Uint32(hit[idEnd+1:]))
	h.Generation = generation
	return hit[idEnd+6+size:]
}

// SplitDocument returns the fields of a StoredDocument that precede its text, and those that precede its vector.
// It also accepts the fields of a Document that precede a StoredDocument.
func SplitDocument(encoded []byte) (beforeText, beforeVector []byte) {
	var textStart, vectorStart int
	fields := wire.Reader{Rest: encoded}
	for fields.Next() && fields.Number != DocumentVector {
		vectorStart = len(encoded) - len(fields.Rest)
		if fields.Number != DocumentText {
			textStart = vectorStart
		}
	}
	return encoded[:textStart], encoded[:vectorStart]
}
