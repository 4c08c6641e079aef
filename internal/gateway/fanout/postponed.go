package fanout

import "google.golang.org/protobuf/encoding/protowire"

// splitPostponed moves the queries of b that StoreReadResponse.postponed_queries lists, as packed, to a new batch, which
// awaits the next response to b's request. It returns nil if the list is malformed.
func (r *Router[T]) splitPostponed(b *batch[T], packed []byte) (rest *batch[T]) {
	// The whole list is checked first, so that a malformed one leaves b as it is.
	r.postponed = r.postponed[:0]
	queryCount := len(b.queries[lookupKind]) + len(b.queries[searchKind]) + len(b.queries[walkKind])
	for minIndex := uint64(0); len(packed) > 0; {
		index, width := protowire.ConsumeVarint(packed)
		if width < 0 || index < minIndex || index >= uint64(queryCount) {
			return nil
		}
		r.postponed = append(r.postponed, int(index))
		minIndex = index + 1
		packed = packed[width:]
	}
	rest = r.newBatch(b.host)
	rest.id = b.id
	rest.sentAt = b.sentAt
	rest.hedgedAtAge = b.hedgedAtAge
	rest.oldestStart = b.oldestStart
	postponed := r.postponed
	index := 0
	for k, queries := range b.queries {
		answered := queries[:0]
		for _, q := range queries {
			if len(postponed) > 0 && postponed[0] == index {
				rest.queries[k] = append(rest.queries[k], q)
				postponed = postponed[1:]
			} else {
				answered = append(answered, q)
			}
			index++
		}
		clear(queries[len(answered):])
		b.queries[k] = answered
	}
	return rest
}
