package ingest

import (
	vtstructpb "github.com/planetscale/vtprotobuf/types/known/structpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// Decoded properties, feature values and labels take up to 70 times their encoded size. So a request that waits holds them
// encoded, as unknown fields of their message. They are forwarded with it, and an Encoder decodes those of one event at a time.

// maxReusedFieldCount bounds the map that an Encoder reuses, because each later event pays for its capacity.
const maxReusedFieldCount = 64

// putMessage is a message that can have deferred fields.
type putMessage interface {
	proto.Message
	wire.Decoder
}

func decodeAppend(encoded []byte, request *genpinv1.AppendRequest) error {
	return wire.DecodeExcept(encoded, request, func(number protowire.Number, content, _ []byte) error {
		if number == fieldnumber.AppendRequestPart {
			request.Part = allocateIfNil(request.Part)
			return decodeEvents(content, request.Part, fieldnumber.TransactionPartEvents, &request.Part.Events)
		}
		transaction := &genpinv1.Transaction{}
		request.Transactions = append(request.Transactions, transaction)
		return decodeEvents(content, transaction, fieldnumber.TransactionEvents, &transaction.Events)
	}, fieldnumber.AppendRequestTransactions, fieldnumber.AppendRequestPart)
}

func decodeChunk(encoded []byte, chunk *genpinv1.BackfillChunk) error {
	return decodeEvents(encoded, chunk, fieldnumber.BackfillChunkEvents, &chunk.Events)
}

// decodeEvents decodes message, whose field with the given number is events.
func decodeEvents(encoded []byte, message wire.Decoder, number protowire.Number, events *[]*genpinv1.Event) error {
	return wire.DecodeExcept(encoded, message, func(_ protowire.Number, content, _ []byte) error {
		event := &genpinv1.Event{}
		*events = append(*events, event)
		return decodeEvent(content, event)
	}, number)
}

// decodeEvent also replaces put_document_with_properties with put_document, so that later steps need one form.
func decodeEvent(encoded []byte, event *genpinv1.Event) error {
	return wire.DecodeExcept(encoded, event, func(number protowire.Number, content, _ []byte) error {
		switch number {
		case fieldnumber.EventPutFeatures:
			put := allocateIfNil(event.GetPutFeatures())
			event.Change = &genpinv1.Event_PutFeatures{PutFeatures: put}
			return decodePut(content, put, fieldnumber.PutFeaturesValues)
		case fieldnumber.EventPutNode:
			put := allocateIfNil(event.GetPutNode())
			event.Change = &genpinv1.Event_PutNode{PutNode: put}
			return decodePut(content, put, fieldnumber.PutNodeProperties)
		case fieldnumber.EventPutEdge:
			put := allocateIfNil(event.GetPutEdge())
			event.Change = &genpinv1.Event_PutEdge{PutEdge: put}
			return decodePut(content, put, fieldnumber.PutEdgeProperties)
		case fieldnumber.EventPutOwnDocument:
			put := allocateIfNil(event.GetPutOwnDocument())
			event.Change = &genpinv1.Event_PutOwnDocument{PutOwnDocument: put}
			return decodeOwnDocument(content, put)
		}
		put := allocateIfNil(event.GetPutDocument())
		event.Change = &genpinv1.Event_PutDocument{PutDocument: put}
		return decodeDocument(content, put)
	}, fieldnumber.EventPutFeatures, fieldnumber.EventPutNode, fieldnumber.EventPutEdge, fieldnumber.EventPutOwnDocument,
		fieldnumber.EventPutDocument, fieldnumber.EventPutDocumentWithProperties)
}

func decodeOwnDocument(encoded []byte, put *genpinv1.PutOwnDocument) error {
	return wire.DecodeExcept(encoded, put, func(_ protowire.Number, content, _ []byte) error {
		put.Document = allocateIfNil(put.Document)
		return decodeDocument(content, put.Document)
	}, fieldnumber.PutOwnDocumentDocument)
}

func decodeDocument(encoded []byte, put *genpinv1.PutDocument) error {
	return decodePut(encoded, put, fieldnumber.PutDocumentLabels, fieldnumber.PutDocumentProperties)
}

func decodePut(encoded []byte, put putMessage, deferredNumbers ...protowire.Number) error {
	return wire.DecodeExcept(encoded, put, func(_ protowire.Number, _, field []byte) error {
		reflection := put.ProtoReflect()
		reflection.SetUnknown(append(reflection.GetUnknown(), field...))
		return nil
	}, deferredNumbers...)
}

func allocateIfNil[Message any](message *Message) *Message {
	if message == nil {
		return new(Message)
	}
	return message
}

// deferredFields are the encoded fields of one event, and the fields that they decode to. The zero value has none.
type deferredFields struct {
	encoded []byte
	// structField has the number structNumber. labels is nil except for a document.
	structField  **structpb.Struct
	structNumber protowire.Number
	labels       *[]string
}

func findDeferredFields(event *genpinv1.Event) deferredFields {
	var document *genpinv1.PutDocument
	switch change := event.GetChange().(type) {
	case *genpinv1.Event_PutFeatures:
		if put := change.PutFeatures; put != nil {
			return deferredFields{put.ProtoReflect().GetUnknown(), &put.Values, fieldnumber.PutFeaturesValues, nil}
		}
	case *genpinv1.Event_PutNode:
		if put := change.PutNode; put != nil {
			return deferredFields{put.ProtoReflect().GetUnknown(), &put.Properties, fieldnumber.PutNodeProperties, nil}
		}
	case *genpinv1.Event_PutEdge:
		if put := change.PutEdge; put != nil {
			return deferredFields{put.ProtoReflect().GetUnknown(), &put.Properties, fieldnumber.PutEdgeProperties, nil}
		}
	case *genpinv1.Event_PutDocument:
		document = change.PutDocument
	case *genpinv1.Event_PutOwnDocument:
		document = change.PutOwnDocument.GetDocument()
	}
	if document == nil {
		return deferredFields{}
	}
	return deferredFields{document.ProtoReflect().GetUnknown(), &document.Properties, fieldnumber.PutDocumentProperties, &document.Labels}
}

// decodeFields completes the event, with the memory of scratch, until releaseFields is called.
func (d *deferredFields) decodeFields(scratch *structpb.Struct) error {
	for fields := (wire.Reader{Rest: d.encoded}); fields.Next(); {
		switch {
		case fields.Number == d.structNumber:
			*d.structField = scratch
			if err := (*vtstructpb.Struct)(scratch).UnmarshalVTUnsafe(fields.Bytes); err != nil {
				return err
			}
		case fields.Number == fieldnumber.PutDocumentLabels && d.labels != nil:
			*d.labels = append(*d.labels, string(fields.Bytes))
		}
	}
	return nil
}

func (d *deferredFields) releaseFields(scratch *structpb.Struct) {
	if *d.structField == scratch {
		*d.structField = nil
	}
	if d.labels != nil && countFields(d.encoded, fieldnumber.PutDocumentLabels) > 0 {
		*d.labels = nil
	}
	if len(scratch.Fields) > maxReusedFieldCount {
		scratch.Fields = nil
	}
	clear(scratch.Fields)
}

// hasProperties reports whether put has a property, deferred or not.
func hasProperties(put *genpinv1.PutDocument) bool {
	for fields := (wire.Reader{Rest: put.ProtoReflect().GetUnknown()}); fields.Next(); {
		if fields.Number == fieldnumber.PutDocumentProperties && countFields(fields.Bytes, fieldnumber.StructFields) > 0 {
			return true
		}
	}
	return len(put.GetProperties().GetFields()) > 0
}
