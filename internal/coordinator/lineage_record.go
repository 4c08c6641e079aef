package coordinator

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/lineage"
)

// lineagePrefix begins an encoded record that has a lineage, which follows with its length. Only a cluster of format
// version 4 has one.
const lineagePrefix = "genpin lineage\x00"

// encodedLineage is a Publication that has only a lineage. It is a string, so that records are comparable.
type encodedLineage string

func encodeLineage(epochs lineage.Lineage) encodedLineage {
	data, _ := (&genpinv1.Publication{Lineage: epochs}).MarshalVT() // MarshalVT cannot fail for this message.
	return encodedLineage(data)
}

func (e encodedLineage) decode() (lineage.Lineage, error) {
	var publication genpinv1.Publication
	err := publication.UnmarshalVT([]byte(e))
	return publication.Lineage, err
}

// appendEncoding appends nothing for an empty lineage.
func (e encodedLineage) appendEncoding(data []byte) []byte {
	if e == "" {
		return data
	}
	return protowire.AppendString(append(data, lineagePrefix...), string(e))
}

// consumeLineage is the inverse of appendEncoding.
func consumeLineage(data []byte) (_ encodedLineage, rest []byte, _ error) {
	rest, hasLineage := bytes.CutPrefix(data, []byte(lineagePrefix))
	if !hasLineage {
		return "", data, nil
	}
	encoded, length := protowire.ConsumeString(rest)
	if length < 0 {
		return "", nil, fmt.Errorf("decode the lineage: %w", protowire.ParseError(length))
	}
	_, err := encodedLineage(encoded).decode()
	return encodedLineage(encoded), rest[length:], err
}

func (r record) getLineage() lineage.Lineage {
	epochs, _ := r.lineage.decode() // consumeLineage has checked it.
	return epochs
}
