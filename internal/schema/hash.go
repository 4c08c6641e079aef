package schema

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// HashValue returns Item.value_hash for the subkey and value of a mutation. The hash is cryptographic, so that nobody
// can choose a value that passes for the stored one.
func HashValue(store genpinv1.Store, subkey, value []byte) uint64 {
	if store == genpinv1.Store_STORE_GRAPH && !storewire.IsMark(value) {
		value = sortFields(value, len(subkey) == 0)
	}
	digest := sha256.Sum256(value)
	return binary.LittleEndian.Uint64(digest[:])
}

// sortFields returns an encoded Node or Struct with its properties in one order, because a map is encoded in any.
func sortFields(encoded []byte, isNode bool) []byte {
	var fields [][]byte
	for reader := (wire.Reader{Rest: encoded}); reader.Next(); {
		content := reader.Bytes
		if isNode && reader.Number == fieldnumber.NodeProperties {
			content = sortFields(content, false)
		}
		fields = append(fields, wire.AppendBytes(nil, byte(reader.Number), content))
	}
	slices.SortFunc(fields, bytes.Compare)
	return slices.Concat(fields...)
}
