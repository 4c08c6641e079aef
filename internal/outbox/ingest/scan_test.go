package ingest

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// wrapFields encodes content as nested length-delimited fields, the outermost first.
func wrapFields(content []byte, numbers ...protowire.Number) []byte {
	lengths := make([]int, len(numbers))
	length := len(content)
	for index := len(numbers) - 1; index >= 0; index-- {
		lengths[index] = length
		length = protowire.SizeTag(numbers[index]) + protowire.SizeBytes(length)
	}
	encoded := make([]byte, 0, length)
	for index, number := range numbers {
		encoded = protowire.AppendTag(encoded, number, protowire.BytesType)
		encoded = protowire.AppendVarint(encoded, uint64(lengths[index]))
	}
	return append(encoded, content...)
}

func encodeNestedProperties(depth int) []byte {
	numbers := []protowire.Number{fieldnumber.StructFields, fieldnumber.FieldsEntryValue}
	for range depth {
		numbers = append(numbers, fieldnumber.ValueListValue, fieldnumber.ListValueValues)
	}
	return wrapFields(nil, numbers...)
}

func TestScanAndConverterAgreeOnNesting(t *testing.T) {
	value := structpb.NewBoolValue(true)
	for depth := 1; depth <= limits.MaxPropertyDepth+1; depth++ {
		properties := &structpb.Struct{Fields: map[string]*structpb.Value{"p": value}}
		event := &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: "n", Type: "t", Properties: properties}}}
		encoded, err := event.MarshalVT()
		require.NoError(t, err)
		_, _, expected := new(schema.Converter).Convert(schema.NewIndex(nil), event)
		if refusal := new(requestScanner).scanEvent(encoded); depth <= limits.MaxPropertyDepth {
			require.Nil(t, expected)
			require.Nil(t, refusal)
		} else {
			require.Equal(t, expected.Reason, refusal.Reason)
			require.Equal(t, expected.Metadata[apierror.KeyField], refusal.Metadata[apierror.KeyField])
		}
		value = structpb.NewStructValue(properties)
		if depth%2 == 0 {
			value = structpb.NewListValue(&structpb.ListValue{Values: []*structpb.Value{properties.Fields["p"]}})
		}
	}
}

func TestRequestsAboveALimitAreRefusedWithoutDecoding(t *testing.T) {
	nested := encodeNestedProperties(200_000)
	repeatEmpty := func(number protowire.Number, count int) []byte { return bytes.Repeat(wrapFields(nil, number), count) }
	inEvent := func(content []byte, numbers ...protowire.Number) []byte {
		return wrapFields(wrapFields(content, numbers...), fieldnumber.AppendRequestTransactions, fieldnumber.TransactionEvents)
	}
	entryWithVarintValue := protowire.AppendVarint(protowire.AppendTag(nil, fieldnumber.FieldsEntryValue, protowire.VarintType), 0)
	for _, test := range []struct {
		encoded []byte
		reason  apierror.Reason
		field   string
	}{
		{repeatEmpty(fieldnumber.AppendRequestTransactions, limits.MaxAppendRequestBytes/2+1), apierror.LimitExceeded, "request"},
		{repeatEmpty(fieldnumber.AppendRequestTransactions, limits.MaxEventsPerRequest+1), apierror.LimitExceeded, "transactions"},
		{wrapFields(repeatEmpty(fieldnumber.TransactionEvents, limits.MaxEventsPerRequest+1), fieldnumber.AppendRequestTransactions), apierror.LimitExceeded, "transactions"},
		{bytes.Repeat(wrapFields(nil, fieldnumber.AppendRequestPart, fieldnumber.TransactionPartEvents), limits.MaxEventsPerRequest+1), apierror.LimitExceeded, "part.events"},
		{inEvent(repeatEmpty(fieldnumber.PutDocumentLabels, 1<<20), fieldnumber.EventPutDocument), apierror.LimitExceeded, "transactions[0].events[0].put_document.labels"},
		{inEvent(repeatEmpty(fieldnumber.StructFields, 2<<20), fieldnumber.EventPutEdge, fieldnumber.PutEdgeProperties), apierror.LimitExceeded, "transactions[0].events[0].put_edge.properties"},
		{inEvent(nested, fieldnumber.EventPutNode, fieldnumber.PutNodeProperties), apierror.InvalidArgument, "transactions[0].events[0].put_node.properties."},
		{wrapFields(nested, fieldnumber.AppendRequestPart, fieldnumber.TransactionPartEvents, fieldnumber.EventPutFeatures, fieldnumber.PutFeaturesValues), apierror.InvalidArgument, "part.events[0].put_features.values."},
		{inEvent(entryWithVarintValue, fieldnumber.EventPutNode, fieldnumber.PutNodeProperties, fieldnumber.StructFields), apierror.InvalidArgument, "transactions[0].events[0].put_node.properties"},
		{[]byte{0x22, 0x05}, apierror.InvalidArgument, "request"},
	} {
		request := scannedRequest{scan: new(requestScanner).scanAppend, decode: func([]byte) error {
			t.Errorf("the request with a bad %s was decoded", test.field)
			return nil
		}}
		request.visitBytes(test.encoded)
		if assert.NotNil(t, request.refusal, test.field) {
			assert.Equal(t, test.reason, request.refusal.Reason, test.field)
			assert.Equal(t, test.field, request.refusal.Metadata[apierror.KeyField])
		}
	}
}
