package walk

import (
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bilmora/genpin/internal/limits"
)

// A cursor is the hash of its query, the ids of the ancestors of the next vertex below the start node,
// and the id of that vertex's previous sibling, which is empty for a first child.

const hashBytes = 8

func hashQuery(startID string, edgeTypes []string, filters *Filters) uint64 {
	encoded := protowire.AppendString(nil, startID)
	for _, edgeType := range edgeTypes {
		encoded = protowire.AppendString(encoded, edgeType)
	}
	if filters != nil {
		// No edge type is empty, so this separates the filters from them.
		encoded = append(protowire.AppendString(encoded, ""), filters.encoded...)
	}
	return xxhash.Sum64(encoded)
}

// appendCursor appends the cursor that resumes at the end of the path.
func (w *Walker) appendCursor(destination []byte) []byte {
	destination = binary.BigEndian.AppendUint64(destination, hashQuery(w.query.StartID, w.query.EdgeTypes, w.query.Filters))
	ancestors := w.path[:len(w.path)-1]
	for _, ancestor := range ancestors[1:] {
		destination = protowire.AppendBytes(destination, ancestor.id)
	}
	return protowire.AppendBytes(destination, ancestors[len(ancestors)-1].lastVisitedID)
}

var errMalformedCursor = errors.New("the token is malformed")

// DecodeCursor converts a Walker.NextCursor to a Query.Cursor, if it belongs to the same walk.
func DecodeCursor(encoded []byte, startID string, edgeTypes []string, filters *Filters) ([][]byte, error) {
	if len(encoded) <= hashBytes {
		return nil, errMalformedCursor
	}
	if binary.BigEndian.Uint64(encoded) != hashQuery(startID, edgeTypes, filters) {
		return nil, errors.New("the token belongs to a walk with another start_node_id or other edge_types, reverse_hops or filters")
	}
	var cursor [][]byte
	rest := encoded[hashBytes:]
	for len(rest) > 0 && len(cursor) < len(edgeTypes) {
		id, size := protowire.ConsumeBytes(rest)
		if size < 0 {
			return nil, errMalformedCursor
		}
		cursor = append(cursor, id)
		rest = rest[size:]
	}
	if len(rest) > 0 || !isValidCursor(cursor, len(edgeTypes)) {
		return nil, errMalformedCursor
	}
	return cursor, nil
}

func isValidCursor(cursor [][]byte, hopCount int) bool {
	for index, id := range cursor {
		isEmptyAncestor := len(id) == 0 && index < len(cursor)-1
		if isEmptyAncestor || len(id) > limits.MaxIDBytes {
			return false
		}
	}
	return len(cursor) <= hopCount
}
