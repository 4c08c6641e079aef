package kafka

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/capture/record"
)

// placeholder is the default of Debezium's unavailable.value.placeholder.
const placeholder = "__debezium_unavailable_value"

// placeholderForms has the JSON that Debezium writes for an unchanged TOAST value of each type. None is shorter than
// placeholder.
var placeholderForms = listPlaceholderForms()

var (
	unavailableCause = []byte("the value is an unchanged TOAST value, which needs REPLICA IDENTITY FULL")
	ambiguousCause   = []byte("the value is NULL or an unchanged TOAST value; " + fullIdentityRemedy)
)

const fullIdentityRemedy = `give the table REPLICA IDENTITY FULL, and its mapping "replica_identity_full: true"`

// The headers of the delete and of the create that stand for an update of the primary key.
const (
	newKeyHeader = "__debezium.newkey"
	oldKeyHeader = "__debezium.oldkey"
)

// findKeyUpdateHalf returns 0 unless source is one of those records.
func findKeyUpdateHalf(source *kgo.Record) keyUpdateHalf {
	for _, header := range source.Headers {
		switch header.Key {
		case newKeyHeader:
			return deleteHalf
		case oldKeyHeader:
			return createHalf
		}
	}
	return 0
}

// mayLackValues reports whether a null in a record's new row can stand for an unchanged TOAST value. oldRow may be nil.
func mayLackValues(table *record.Table, source *kgo.Record, operation string, oldRow []mapping.Value) bool {
	if operation == "u" {
		return oldRow == nil
	}
	return !table.Binding.Table.HasFullReplicaIdentity && findKeyUpdateHalf(source) == createHalf
}

func listPlaceholderForms() []string {
	text := strconv.Quote(placeholder)
	encoded := strconv.Quote(base64.StdEncoding.EncodeToString([]byte(placeholder)))
	hstore := "{" + text + ":" + text + "}"
	integers := strings.ReplaceAll(fmt.Sprintf("%d", []byte(placeholder)), " ", ",")
	// Java's UUID.nameUUIDFromBytes gives version 3 of RFC 9562.
	digest := md5.Sum([]byte(placeholder))
	digest[6] = digest[6]&0x0f | 0x30
	digest[8] = digest[8]&0x3f | 0x80
	uuids := fmt.Sprintf(`["%x-%x-%x-%x-%x"]`, digest[:4], digest[4:6], digest[6:8], digest[8:10], digest[10:])
	return []string{text, encoded, "[" + text + "]", "[" + encoded + "]", integers, uuids, hstore, strconv.Quote(hstore)}
}

func isPlaceholder(value []byte) bool {
	return len(value) > len(placeholder) &&
		slices.ContainsFunc(placeholderForms, func(form string) bool { return form == string(value) })
}

// resolveUnavailableValues replaces each value of newRow that the source did not send with that of oldRow, or else
// makes it Invalid. newRow was read from after, and oldRow from before or is nil.
func resolveUnavailableValues(
	table *record.Table, before, after record.Object, oldRow, newRow []mapping.Value, mayLackValues bool,
) {
	for _, field := range after.Fields {
		isUnavailable := isPlaceholder(field.Value)
		isAmbiguous := mayLackValues && string(field.Value) == "null"
		if !isUnavailable && !isAmbiguous {
			continue
		}
		name := string(field.Name)
		// Without REPLICA IDENTITY FULL, an update can have a previous row with only its key.
		previous := record.Field{Name: field.Name, Value: record.FindField(before.Fields, name)}
		hasPrevious := oldRow != nil && previous.Value != nil && !isFallback(previous, before.Schema)
		switch index := table.FindColumn(name); {
		case index < 0:
		case isUnavailable && hasPrevious && !isPlaceholder(previous.Value):
			newRow[index] = oldRow[index]
		case isUnavailable:
			newRow[index] = mapping.Value{State: mapping.Invalid, Text: unavailableCause}
		case slices.Contains(table.Named.Vectors, name) || after.Schema.GetField(name).LacksPlaceholder():
			newRow[index] = mapping.Value{State: mapping.Invalid, Text: ambiguousCause}
		}
	}
}

var nullArrayCause = []byte("the array has only NULLs or is multidimensional, which Debezium writes alike")

// markNullArrays makes each value of row Invalid whose field in after is an array of nulls.
func markNullArrays(table *record.Table, after record.Object, row []mapping.Value) {
	for _, field := range after.Fields {
		elements, hasNull := bytes.CutPrefix(field.Value, []byte("[null"))
		if !hasNull || string(bytes.ReplaceAll(elements, []byte(",null"), nil)) != "]" {
			continue
		}
		if index := table.FindColumn(string(field.Name)); index >= 0 {
			row[index] = mapping.Value{State: mapping.Invalid, Text: nullArrayCause}
		}
	}
}
