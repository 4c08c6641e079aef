package wire

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func drawText(random *rand.Rand) string {
	pieces := []string{"a", "abcdefghijk", strings.Repeat("é~", 11), strings.Repeat("x", 70), " ", "\"", "\\", "\n", "\r", "\t", "\x00", "\x1f", "\x7f", "é", "¢", "ܐ", "😀", "{", "[", "]"}
	var text strings.Builder
	for range random.IntN(8) {
		text.WriteString(pieces[random.IntN(len(pieces))])
	}
	return text.String()
}

func drawNumber(random *rand.Rand) float64 {
	return float64(random.IntN(41)-20) * math.Pow(10, float64(random.IntN(60)-30))
}

// fillMessage sets random fields of every type, so that a field added to the API is covered too.
func fillMessage(random *rand.Rand, message protoreflect.Message, depth int) {
	switch typed := message.Interface().(type) {
	case *durationpb.Duration:
		proto.Merge(typed, durationpb.New(time.Duration(random.IntN(100)*int(math.Pow10(random.IntN(11))))))
		return
	case *structpb.Value:
		field := message.Descriptor().Fields().Get(random.IntN(max(6-depth/8*2, 4)))
		message.Set(field, drawValue(random, field, message.NewField(field), depth))
		return
	}
	for i := range message.Descriptor().Fields().Len() {
		field := message.Descriptor().Fields().Get(i)
		for range random.IntN(3) {
			switch {
			case field.IsMap():
				entries := message.Mutable(field).Map()
				entries.Set(protoreflect.ValueOfString(drawText(random)).MapKey(), drawValue(random, field.MapValue(), entries.NewValue(), depth))
			case field.IsList():
				list := message.Mutable(field).List()
				list.Append(drawValue(random, field, list.NewElement(), depth))
			default:
				message.Set(field, drawValue(random, field, message.NewField(field), depth))
			}
		}
	}
}

func drawValue(random *rand.Rand, field protoreflect.FieldDescriptor, empty protoreflect.Value, depth int) protoreflect.Value {
	switch value := empty.Interface().(type) {
	case protoreflect.Message:
		fillMessage(random, value, depth+1)
		return empty
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(random.IntN(field.Enum().Values().Len() + 1)))
	case string:
		return protoreflect.ValueOf(drawText(random))
	case []byte:
		return protoreflect.ValueOf([]byte(drawText(random)))
	case bool:
		return protoreflect.ValueOf(random.IntN(2) == 0)
	case float32:
		return protoreflect.ValueOf(float32(drawNumber(random)))
	case float64:
		return protoreflect.ValueOf(drawNumber(random))
	case uint32:
		return protoreflect.ValueOf(random.Uint32() >> random.IntN(33))
	}
	return protoreflect.ValueOf(random.Uint64() >> random.IntN(65))
}

var responseFormat = NewJSONFormat((&genpinv1.GetContextResponse{}).ProtoReflect().Descriptor())

func TestJSONEqualsProtojson(t *testing.T) {
	for seed := range uint64(2000) {
		response := &genpinv1.GetContextResponse{}
		fillMessage(rand.New(rand.NewPCG(seed, 0)), response.ProtoReflect(), 0)
		encoded, err := response.MarshalVT()
		require.NoError(t, err)
		expected, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(response)
		require.NoError(t, err)
		actual, err := responseFormat.Append(nil, encoded)
		require.NoError(t, err)
		require.JSONEq(t, string(expected), string(actual), "seed %d", seed)
	}
}

func TestJSONOmitsEncodedZeroValuesAndUnknownFields(t *testing.T) {
	document := AppendVarint(AppendFixed32(AppendBytes(nil, 1, "a"), 3, 0), 6, 1)
	actual, err := responseFormat.Append(nil, AppendBytes(nil, 9, document))
	require.NoError(t, err)
	require.JSONEq(t, `{"documents":[{"id":"a"}]}`, string(actual))
}

func TestJSONRefusesWhatItCannotConvert(t *testing.T) {
	_, err := responseFormat.Append(nil, AppendBytes(AppendVarint(AppendBytes(nil, 9, ""), 1, 1), 9, ""))
	require.ErrorContains(t, err, "field 9 of genpin.v1.GetContextResponse occurs again")
	_, err = responseFormat.Append(nil, AppendHeader(nil, 9, 5))
	require.ErrorContains(t, err, "malformed")
}
