package ingest

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// maxValuesPerEvent exceeds the values of a valid event: a row has at most limits.MaxColumnsPerGroup, and each value of
// a property takes 4 bytes or more.
const maxValuesPerEvent = limits.MaxValueBytes / 4

// requestScanner scans one request.
type requestScanner struct {
	// The counts are those of the current event. They accumulate, because the decoder merges repeated occurrences of a message.
	labelCount, valueCount int
	// needsDeferral is set unless the generated decoder, which is faster, gives a result as good as that of decodeEvent.
	needsDeferral bool
}

// scanAppend checks the size, the counts and the nesting of an encoded AppendRequest without allocating.
func (s *requestScanner) scanAppend(encoded []byte) *apierror.Error {
	var transactionCount, eventCount, partEventCount int
	fields := wire.Reader{Rest: encoded}
	for fields.Next() {
		switch fields.Number {
		case fieldnumber.AppendRequestTransactions:
			count, err := s.scanEvents(fields.Bytes, fieldnumber.TransactionEvents)
			if err != nil {
				return err.WithFieldPrefix(fmt.Sprintf("transactions[%d].", transactionCount))
			}
			transactionCount++
			eventCount += max(count, 1)
		case fieldnumber.AppendRequestPart:
			count, err := s.scanEvents(fields.Bytes, fieldnumber.TransactionPartEvents)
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
func (s *requestScanner) scanChunk(encoded []byte) *apierror.Error {
	count, err := s.scanEvents(encoded, fieldnumber.BackfillChunkEvents)
	if err == nil && count > limits.MaxEventsPerRequest {
		return apierror.NewLimitExceeded("events", count, limits.MaxEventsPerRequest, "events")
	}
	return err
}

var entityIDsField = (&genpinv1.EraseRequest{}).ProtoReflect().Descriptor().Fields().ByName("entity_ids").Number()

func scanErase(encoded []byte) *apierror.Error {
	if count := countFields(encoded, entityIDsField); count > limits.MaxEventsPerRequest {
		return apierror.NewLimitExceeded("entity_ids", count, limits.MaxEventsPerRequest, "ids")
	}
	return nil
}

// scanOpenStream refuses a write set that is larger than the schema whose names it lists.
func scanOpenStream(encoded []byte) *apierror.Error {
	if len(encoded) > limits.MaxSchemaBytes {
		return apierror.NewLimitExceeded("request", len(encoded), limits.MaxSchemaBytes, "bytes")
	}
	return nil
}

// scanEvents scans the events that message has in the field with the given number, and returns their count.
func (s *requestScanner) scanEvents(message []byte, number protowire.Number) (count int, err *apierror.Error) {
	fields := wire.Reader{Rest: message}
	for fields.Next() {
		if fields.Number != number {
			continue
		}
		if err := s.scanEvent(fields.Bytes); err != nil {
			return 0, err.WithFieldPrefix(fmt.Sprintf("events[%d].", count))
		}
		count++
	}
	return count, checkEnd(&fields, "events")
}

func (s *requestScanner) scanEvent(event []byte) (err *apierror.Error) {
	s.labelCount = 0
	s.valueCount = 0
	fields := wire.Reader{Rest: event}
	for err == nil && fields.Next() {
		switch fields.Number {
		case fieldnumber.EventPutFeatures:
			// The names of the columns are not stored, so the encoded size of values has no limit of its own.
			err = s.scanStructField(fields.Bytes, fieldnumber.PutFeaturesValues, "put_features.values", limits.MaxAppendRequestBytes)
		case fieldnumber.EventPutNode:
			err = s.scanStructField(fields.Bytes, fieldnumber.PutNodeProperties, "put_node.properties", limits.MaxValueBytes)
		case fieldnumber.EventPutEdge:
			err = s.scanStructField(fields.Bytes, fieldnumber.PutEdgeProperties, "put_edge.properties", limits.MaxValueBytes)
		case fieldnumber.EventPutDocument, fieldnumber.EventPutDocumentWithProperties:
			s.needsDeferral = true
			if err = s.scanDocument(fields.Bytes); err != nil {
				err = err.WithFieldPrefix("put_document.")
			}
		case fieldnumber.EventPutOwnDocument:
			err = s.scanOwnDocument(fields.Bytes)
		}
	}
	if err != nil {
		return err
	}
	s.needsDeferral = s.needsDeferral || s.labelCount+s.valueCount > 0
	return checkEnd(&fields, "change")
}

// scanDocument scans a PutDocument.
func (s *requestScanner) scanDocument(document []byte) *apierror.Error {
	s.labelCount += countFields(document, fieldnumber.PutDocumentLabels)
	if s.labelCount > limits.MaxLabelsPerDocument {
		return apierror.NewLimitExceeded("labels", s.labelCount, limits.MaxLabelsPerDocument, "labels")
	}
	return s.scanStructField(document, fieldnumber.PutDocumentProperties, "properties", limits.MaxValueBytes)
}

func (s *requestScanner) scanOwnDocument(put []byte) *apierror.Error {
	fields := wire.Reader{Rest: put}
	for fields.Next() {
		if fields.Number != fieldnumber.PutOwnDocumentDocument {
			continue
		}
		if err := s.scanDocument(fields.Bytes); err != nil {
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
func (s *requestScanner) scanStructField(message []byte, number protowire.Number, path string, maxBytes int) *apierror.Error {
	byteCount := 0
	fields := wire.Reader{Rest: message}
	for fields.Next() {
		if fields.Number != number {
			continue
		}
		switch key, outcome := s.scanStruct(fields.Bytes, 1); outcome {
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
	if s.valueCount > maxValuesPerEvent {
		return apierror.NewLimitExceeded(path, s.valueCount, maxValuesPerEvent, "values")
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
func (s *requestScanner) scanStruct(encoded []byte, depth int) (key []byte, outcome scanOutcome) {
	entries := wire.Reader{Rest: encoded}
	for entries.Next() {
		if entries.Number != fieldnumber.StructFields {
			continue
		}
		s.valueCount++
		fields := wire.Reader{Rest: entries.Bytes}
		for outcome == acceptable && fields.Next() {
			switch {
			case fields.Bytes == nil:
				// The decoder ignores the wire types in a map entry, so it would read other bytes than this scan.
				outcome = malformed
			case fields.Number == fieldnumber.FieldsEntryKey:
				key = fields.Bytes
			case fields.Number == fieldnumber.FieldsEntryValue:
				outcome = s.scanValue(fields.Bytes, depth)
			}
		}
		outcome = max(outcome, getOutcome(&fields))
		if outcome != acceptable {
			return key, outcome
		}
	}
	return nil, getOutcome(&entries)
}

func (s *requestScanner) scanValue(encoded []byte, depth int) (outcome scanOutcome) {
	if depth > limits.MaxPropertyDepth {
		return tooDeep
	}
	fields := wire.Reader{Rest: encoded}
	for outcome == acceptable && fields.Next() {
		switch fields.Number {
		case fieldnumber.ValueStructValue:
			_, outcome = s.scanStruct(fields.Bytes, depth+1)
		case fieldnumber.ValueListValue:
			outcome = s.scanList(fields.Bytes, depth+1)
		}
	}
	return max(outcome, getOutcome(&fields))
}

func (s *requestScanner) scanList(encoded []byte, depth int) (outcome scanOutcome) {
	elements := wire.Reader{Rest: encoded}
	for outcome == acceptable && elements.Next() {
		if elements.Number == fieldnumber.ListValueValues {
			s.valueCount++
			outcome = s.scanValue(elements.Bytes, depth)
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
