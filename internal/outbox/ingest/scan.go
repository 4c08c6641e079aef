package ingest

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// scanAppend checks the size, the counts and the nesting of an encoded AppendRequest without allocating.
func scanAppend(encoded []byte) *apierror.Error {
	var transactionCount, eventCount, partEventCount int
	fields := wire.Reader{Rest: encoded}
	for fields.Next() {
		switch fields.Number {
		case fieldnumber.AppendRequestTransactions:
			count, err := scanEvents(fields.Bytes, fieldnumber.TransactionEvents)
			if err != nil {
				return err.WithFieldPrefix(fmt.Sprintf("transactions[%d].", transactionCount))
			}
			transactionCount++
			eventCount += max(count, 1)
		case fieldnumber.AppendRequestPart:
			count, err := scanEvents(fields.Bytes, fieldnumber.TransactionPartEvents)
			if err != nil {
				return err.WithFieldPrefix("part.")
			}
			partEventCount += count
		}
	}
	if eventCount > limits.MaxEventsPerRequest {
		return apierror.NewLimitExceeded("transactions", eventCount, limits.MaxEventsPerRequest, "events")
	}
	if partEventCount > limits.MaxEventsPerRequest {
		return apierror.NewLimitExceeded("part.events", partEventCount, limits.MaxEventsPerRequest, "events")
	}
	return checkEnd(&fields, "request")
}

// scanChunk is scanAppend for a BackfillChunk.
func scanChunk(encoded []byte) *apierror.Error {
	count, err := scanEvents(encoded, fieldnumber.BackfillChunkEvents)
	if err == nil && count > limits.MaxEventsPerRequest {
		return apierror.NewLimitExceeded("events", count, limits.MaxEventsPerRequest, "events")
	}
	return err
}

// scanEvents scans the events that message has in the field with the given number, and returns their count.
func scanEvents(message []byte, number protowire.Number) (count int, err *apierror.Error) {
	fields := wire.Reader{Rest: message}
	for fields.Next() {
		if fields.Number != number {
			continue
		}
		if err := scanEvent(fields.Bytes); err != nil {
			return 0, err.WithFieldPrefix(fmt.Sprintf("events[%d].", count))
		}
		count++
	}
	return count, checkEnd(&fields, "events")
}

func scanEvent(event []byte) (err *apierror.Error) {
	labelCount := 0
	fields := wire.Reader{Rest: event}
	for err == nil && fields.Next() {
		switch fields.Number {
		case fieldnumber.EventPutFeatures:
			// The names of the columns are not stored, so the encoded size of values has no limit of its own.
			err = scanStructField(fields.Bytes, fieldnumber.PutFeaturesValues, "put_features.values", limits.MaxAppendRequestBytes)
		case fieldnumber.EventPutNode:
			err = scanStructField(fields.Bytes, fieldnumber.PutNodeProperties, "put_node.properties", limits.MaxValueBytes)
		case fieldnumber.EventPutEdge:
			err = scanStructField(fields.Bytes, fieldnumber.PutEdgeProperties, "put_edge.properties", limits.MaxValueBytes)
		case fieldnumber.EventPutDocument, fieldnumber.EventPutDocumentWithProperties:
			if err = scanDocument(fields.Bytes, &labelCount); err != nil {
				err = err.WithFieldPrefix("put_document.")
			}
		case fieldnumber.EventPutOwnDocument:
			err = scanOwnDocument(fields.Bytes, &labelCount)
		}
	}
	if err != nil {
		return err
	}
	return checkEnd(&fields, "change")
}

// scanDocument scans a PutDocument. labelCount accumulates, because the decoder merges repeated occurrences of one.
func scanDocument(document []byte, labelCount *int) *apierror.Error {
	*labelCount += countFields(document, fieldnumber.PutDocumentLabels)
	if *labelCount > limits.MaxLabelsPerDocument {
		return apierror.NewLimitExceeded("labels", *labelCount, limits.MaxLabelsPerDocument, "labels")
	}
	return scanStructField(document, fieldnumber.PutDocumentProperties, "properties", limits.MaxValueBytes)
}

func scanOwnDocument(put []byte, labelCount *int) *apierror.Error {
	fields := wire.Reader{Rest: put}
	for fields.Next() {
		if fields.Number != fieldnumber.PutOwnDocumentDocument {
			continue
		}
		if err := scanDocument(fields.Bytes, labelCount); err != nil {
			return err.WithFieldPrefix("put_own_document.document.")
		}
	}
	return checkEnd(&fields, "put_own_document")
}

func countFields(message []byte, number protowire.Number) (count int) {
	for fields := (wire.Reader{Rest: message}); fields.Next(); {
		if fields.Number == number {
			count++
		}
	}
	return count
}

// scanStructField scans the google.protobuf.Struct that message has in the field with the given number and path.
func scanStructField(message []byte, number protowire.Number, path string, maxBytes int) *apierror.Error {
	byteCount := 0
	fields := wire.Reader{Rest: message}
	for fields.Next() {
		if fields.Number != number {
			continue
		}
		switch key, outcome := scanStruct(fields.Bytes, 1); outcome {
		case tooDeep:
			name := fmt.Sprintf("%s.%.*s", path, limits.MaxNameBytes, bytes.ToValidUTF8(key, nil))
			return apierror.NewInvalidField(name, "...", "expected at most %d levels of nesting", limits.MaxPropertyDepth)
		case malformed:
			return newMalformed(path)
		}
		byteCount += len(fields.Bytes)
	}
	if byteCount > maxBytes {
		return apierror.NewLimitExceeded(path, byteCount, maxBytes, "bytes")
	}
	return checkEnd(&fields, path)
}

// scanOutcome is what is wrong with a nested value.
type scanOutcome uint8

const (
	acceptable scanOutcome = iota
	tooDeep
	malformed
)

// scanStruct scans a Struct whose values have the given depth. It also returns the key of an unacceptable one.
func scanStruct(encoded []byte, depth int) (key []byte, outcome scanOutcome) {
	entries := wire.Reader{Rest: encoded}
	for entries.Next() {
		if entries.Number != fieldnumber.StructFields {
			continue
		}
		fields := wire.Reader{Rest: entries.Bytes}
		for outcome == acceptable && fields.Next() {
			switch {
			case fields.Bytes == nil:
				// The decoder ignores the wire types in a map entry, so it would read other bytes than this scan.
				outcome = malformed
			case fields.Number == fieldnumber.FieldsEntryKey:
				key = fields.Bytes
			case fields.Number == fieldnumber.FieldsEntryValue:
				outcome = scanValue(fields.Bytes, depth)
			}
		}
		outcome = max(outcome, getOutcome(&fields))
		if outcome != acceptable {
			return key, outcome
		}
	}
	return nil, getOutcome(&entries)
}

func scanValue(encoded []byte, depth int) (outcome scanOutcome) {
	if depth > limits.MaxPropertyDepth {
		return tooDeep
	}
	fields := wire.Reader{Rest: encoded}
	for outcome == acceptable && fields.Next() {
		switch fields.Number {
		case fieldnumber.ValueStructValue:
			_, outcome = scanStruct(fields.Bytes, depth+1)
		case fieldnumber.ValueListValue:
			outcome = scanList(fields.Bytes, depth+1)
		}
	}
	return max(outcome, getOutcome(&fields))
}

func scanList(encoded []byte, depth int) (outcome scanOutcome) {
	elements := wire.Reader{Rest: encoded}
	for outcome == acceptable && elements.Next() {
		if elements.Number == fieldnumber.ListValueValues {
			outcome = scanValue(elements.Bytes, depth)
		}
	}
	return max(outcome, getOutcome(&elements))
}

func getOutcome(reader *wire.Reader) scanOutcome {
	if reader.IsMalformed {
		return malformed
	}
	return acceptable
}

func checkEnd(reader *wire.Reader, field string) *apierror.Error {
	if reader.IsMalformed {
		return newMalformed(field)
	}
	return nil
}

func newMalformed(field string) *apierror.Error {
	return apierror.NewInvalidField(field, "...", "expected the protobuf wire format")
}
