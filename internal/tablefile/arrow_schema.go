package tablefile

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"time"

	flatbuffers "github.com/google/flatbuffers/go"
	"github.com/parquet-go/parquet-go"
)

// These are slots and type codes of Arrow's Message.fbs and Schema.fbs.
const (
	messageHeaderSlot = 2
	schemaFieldsSlot  = 1
	fieldNameSlot     = 0
	fieldTypeCodeSlot = 2
	fieldTypeSlot     = 3
	fieldChildrenSlot = 5
	fieldMetadataSlot = 6
	metadataValueSlot = 1
	durationUnitSlot  = 0

	arrowStructCode   = 13
	arrowDurationCode = 18
)

// arrowTable is a table of a flatbuffer. Its methods panic if the buffer is damaged.
type arrowTable struct{ flatbuffers.Table }

func getVTableOffset(slot int) flatbuffers.VOffsetT { return flatbuffers.VOffsetT(4 + 2*slot) }

func (t arrowTable) getOffset(slot int) flatbuffers.UOffsetT {
	return flatbuffers.UOffsetT(t.Offset(getVTableOffset(slot)))
}

func (t arrowTable) getTableAt(position flatbuffers.UOffsetT) arrowTable {
	return arrowTable{flatbuffers.Table{Bytes: t.Bytes, Pos: t.Indirect(position)}}
}

func (t arrowTable) getString(slot int) string {
	if offset := t.getOffset(slot); offset != 0 {
		return string(t.ByteVector(t.Pos + offset))
	}
	return ""
}

func (t arrowTable) listTables(slot int) (tables []arrowTable) {
	offset := t.getOffset(slot)
	for index := 0; offset != 0 && index < t.VectorLen(offset); index++ {
		tables = append(tables, t.getTableAt(t.Vector(offset)+flatbuffers.UOffsetT(4*index)))
	}
	return tables
}

// readArrowTypes returns, by column name, the types that Parquet stores as plain integers, and that only the schema
// which pandas, pyarrow and Polars add can tell. The type of a pandas period is nil.
func readArrowTypes(content *parquet.File, columnCount int) (map[string]*parquetType, error) {
	encoded, hasSchema := content.Lookup("ARROW:schema")
	if !hasSchema {
		return nil, nil
	}
	message, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return nil, fmt.Errorf("ARROW:schema: %w", err)
	}
	// An optional marker and the length precede the buffer.
	message = bytes.TrimPrefix(message, []byte("\xff\xff\xff\xff"))[4:]
	root := arrowTable{flatbuffers.Table{Bytes: message}}.getTableAt(0)
	typeByName := map[string]*parquetType{}
	// The children of a damaged field may repeat each other, so the number of visits is bounded.
	remainingCount := columnCount
	var visitField func(field arrowTable, name string)
	visitField = func(field arrowTable, name string) {
		if remainingCount--; remainingCount < 0 {
			return
		}
		code := field.GetByteSlot(getVTableOffset(fieldTypeCodeSlot), 0)
		if code == arrowDurationCode {
			units := [...]time.Duration{time.Second, time.Millisecond, time.Microsecond, time.Nanosecond}
			duration := field.getTableAt(field.Pos + field.getOffset(fieldTypeSlot))
			typeByName[name] = newDurationType(intervalSyntax, units[duration.GetInt16Slot(getVTableOffset(durationUnitSlot), 1)], "")
		}
		for _, entry := range field.listTables(fieldMetadataSlot) {
			if entry.getString(metadataValueSlot) == "pandas.period" {
				typeByName[name] = nil
			}
		}
		for _, child := range field.listTables(fieldChildrenSlot) {
			if code == arrowStructCode {
				visitField(child, name+"."+child.getString(fieldNameSlot))
			} else {
				visitField(child, name)
			}
		}
	}
	for _, field := range root.getTableAt(root.Pos + root.getOffset(messageHeaderSlot)).listTables(schemaFieldsSlot) {
		visitField(field, field.getString(fieldNameSlot))
	}
	return typeByName, nil
}
