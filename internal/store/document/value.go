package document

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/vector"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

const (
	recordIDBytes = 4
	float32Bytes  = 4
)

// noRecord is the record in the inner value of a document that has no row in the index: one without a vector, or a
// mark. The whole value follows it.
const noRecord vector.RecordID = math.MaxUint32

// valueParser splits an encoded StoredDocument. Its fields are valid until the next parse, and alias the value.
type valueParser struct {
	// body is the value without its vector.
	body   []byte
	labels [][]byte
	// properties is an encoded google.protobuf.Struct.
	properties []byte
	text       []byte
	vector     []float32
}

// parse requires the vector to be packed and last, so that appendVectorField restores the same bytes.
// It leaves p.vector empty for a mark and for a document without a vector.
func (p *valueParser) parse(value []byte) error {
	p.labels = p.labels[:0]
	p.properties = nil
	p.text = nil
	p.vector = p.vector[:0]
	if storewire.IsMark(value) {
		return nil
	}
	for rest := value; len(rest) > 0; {
		offset := len(value) - len(rest)
		number, wireType, fieldBytes := protowire.ConsumeField(rest)
		if fieldBytes < 0 || wireType != protowire.BytesType {
			return fmt.Errorf("document: value has an invalid field at offset %d", offset)
		}
		_, _, tagBytes := protowire.ConsumeTag(rest)
		payload, _ := protowire.ConsumeBytes(rest[tagBytes:])
		rest = rest[fieldBytes:]
		if number == fieldnumber.StoredDocumentLabels {
			p.labels = append(p.labels, payload)
		}
		if number == fieldnumber.StoredDocumentProperties {
			p.properties = payload
		}
		if number == storewire.DocumentText {
			p.text = payload
		}
		if number == fieldnumber.StoredDocumentVector {
			if len(value)-offset != computeVectorFieldSize(len(payload)/float32Bytes) {
				return fmt.Errorf("document: the vector at offset %d is malformed or is not the last field", offset)
			}
			for p.body = value[:offset]; len(payload) > 0; payload = payload[float32Bytes:] {
				p.vector = append(p.vector, math.Float32frombits(binary.LittleEndian.Uint32(payload)))
			}
			return nil
		}
	}
	return nil
}

func computeVectorFieldSize(dimension int) int {
	return protowire.SizeTag(fieldnumber.StoredDocumentVector) + protowire.SizeBytes(dimension*float32Bytes)
}

func appendVectorField(buffer []byte, values []float32) []byte {
	buffer = protowire.AppendTag(buffer, fieldnumber.StoredDocumentVector, protowire.BytesType)
	buffer = protowire.AppendVarint(buffer, uint64(len(values)*float32Bytes))
	buffer = slices.Grow(buffer, len(values)*float32Bytes)
	for _, value := range values {
		buffer = binary.LittleEndian.AppendUint32(buffer, math.Float32bits(value))
	}
	return buffer
}

func appendInnerValue(buffer []byte, record vector.RecordID, body []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(record)), body...)
}

func splitInnerValue(innerValue []byte) (record vector.RecordID, body []byte) {
	return vector.RecordID(binary.LittleEndian.Uint32(innerValue)), innerValue[recordIDBytes:]
}

// documentKind classifies a version of a shared document.
type documentKind int

const (
	absentDocument documentKind = iota
	markedDocument
	documentWithoutVector
	documentWithVector
	documentKindCount
)

// classifyDocument returns the kind of innerValue, which is empty for an absent version.
func classifyDocument(innerValue []byte) documentKind {
	if len(innerValue) == 0 {
		return absentDocument
	}
	switch record, value := splitInnerValue(innerValue); {
	case record != noRecord:
		return documentWithVector
	case storewire.IsMark(value):
		return markedDocument
	}
	return documentWithoutVector
}

// isSharedDocument reports whether a row is a shared document. Only those have inner values that differ from their values.
func isSharedDocument(key, subkey []byte) bool { return len(subkey) == 0 && !storewire.IsOwnerKey(key) }
