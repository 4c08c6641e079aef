package partition

import (
	"hash/fnv"
	"slices"

	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// supersededOpens has a key for each recent OpenStream request whose stream was opened again or removed, oldest first.
// A delayed attempt of such a request would fence the next producer, or create the stream again.
type supersededOpens []uint64

func computeOpenKey(stream string, requestID uint64) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(stream))
	// The odd factor spreads small ids, which could otherwise cancel the difference between similar names.
	return hash.Sum64() ^ requestID*0x9e3779b97f4a7c15
}

// recordReplacement notes that next replaces previous. Either may be nil.
func (s *supersededOpens) recordReplacement(previous, next *outboxpb.StreamRecord) {
	if requestID := previous.GetOpenRequestId(); requestID != 0 && requestID != next.GetOpenRequestId() {
		*s = append((*s)[max(len(*s)+1-limits.RetainedOpenRequests, 0):], computeOpenKey(previous.Name, requestID))
	}
}

func (s *supersededOpens) containsRequest(stream string, requestID uint64) bool {
	return requestID != 0 && slices.Contains(*s, computeOpenKey(stream, requestID))
}
