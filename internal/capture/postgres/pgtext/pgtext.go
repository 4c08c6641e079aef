// Package pgtext parses the text forms of PostgreSQL's arrays for package mapping, which so needs no driver.
package pgtext

import (
	"bytes"
	"errors"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

// Decoder implements mapping.Decoder. It is safe for concurrent use.
type Decoder struct{}

// codecPool holds values of *pgtype.Map, which caches its plans and so is not safe for concurrent use.
var codecPool = sync.Pool{New: func() any { return pgtype.NewMap() }}

// ParseArray implements mapping.Decoder.
func (Decoder) ParseArray(arrayType mapping.Type, text []byte) (mapping.Array, error) {
	// pgtype splits only at commas.
	var swapper *strings.Replacer
	if arrayType.Delimiter != 0 {
		delimiter := string([]byte{arrayType.Delimiter})
		swapper = strings.NewReplacer(",", delimiter, delimiter, ",")
		start := max(bytes.IndexByte(text, '{'), 0) // Bounds such as [0:1]= may precede the elements.
		text = []byte(string(text[:start]) + swapper.Replace(string(text[start:])))
	}
	codecs := codecPool.Get().(*pgtype.Map)
	defer codecPool.Put(codecs)
	var parsed pgtype.Array[*string]
	if codecs.Scan(pgtype.TextArrayOID, pgtype.TextFormatCode, text, &parsed) != nil {
		return mapping.Array{}, errors.New("the value is not an array")
	}
	array := mapping.Array{Elements: parsed.Elements}
	for _, element := range array.Elements {
		if swapper != nil && element != nil {
			*element = swapper.Replace(*element)
		}
	}
	for _, dimension := range parsed.Dims {
		array.Lengths = append(array.Lengths, int(dimension.Length))
		array.HasOtherLowerBound = array.HasOtherLowerBound || dimension.LowerBound != 1
	}
	return array, nil
}
