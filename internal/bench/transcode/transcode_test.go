package transcode

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func drawResponse(random *rand.Rand) (*genpinv1.GetContextResponse, []byte) {
	properties := &structpb.Struct{Fields: map[string]*structpb.Value{
		"revision": structpb.NewNumberValue(float64(random.Uint64N(1 << 48))),
		"model":    structpb.NewStringValue("a \"quoted\"\n\u00e9"),
	}}
	node := &genpinv1.Node{Id: "n", WrittenGeneration: random.Uint64(), Type: "device", Properties: properties}
	response := &genpinv1.GetContextResponse{
		Generation: random.Uint64(), Staleness: durationpb.New(time.Duration(random.Int64N(1e11))), LeaseToken: "lease",
		PublicationBlocker: &genpinv1.PublicationBlocker{Store: genpinv1.Store_STORE_GRAPH, Shard: 3},
		Features:           []*genpinv1.FeatureGroup{{Name: "group", PackedRow: []byte(strings.Repeat("\xff\x00", random.IntN(200)))}},
		Walk:               &genpinv1.Walk{Start: node, Steps: []*genpinv1.WalkStep{{Hop: 1, EdgeProperties: properties, Target: node}}},
	}
	for range 20 {
		text := strings.Repeat("x", random.IntN(2000))
		response.Documents = append(response.Documents, &genpinv1.Document{Id: "d", Score: 2*random.Float32() - 1, Labels: []string{"a=b", "c=d"}, Text: text})
	}
	content, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(response)
	return response, content
}

func TestConversionIsTheInverseOfProtojson(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		expected, content := drawResponse(random)
		actual := &genpinv1.GetContextResponse{}
		require.NoError(t, ConvertResponse(content, func(encoded []byte) { require.NoError(t, proto.Unmarshal(encoded, actual)) }))
		require.True(t, proto.Equal(expected, actual), "%s", content)
	}
}

func TestInvalidResponsesFail(t *testing.T) {
	for _, content := range []string{
		`{"generation":"1"`, `[]`, `{}{}`, `{"generation":1}`, `{"unknown":1}`, `{"generation":"x"}`, `{"staleness":1}`, `{"documents":{}}`,
		`{"documents":[{"score":"1"}]}`, `{"features":[{"packed_row":"*"}]}`, `{"publication_blocker":{"store":"OTHER"}}`,
	} {
		require.Error(t, ConvertResponse([]byte(content), func([]byte) {}), content)
	}
}

func BenchmarkConvertResponse(b *testing.B) {
	_, content := drawResponse(rand.New(rand.NewPCG(1, 0)))
	for b.Loop() {
		require.NoError(b, ConvertResponse(content, func([]byte) {}))
	}
}

func TestEncodedRequestDecodesToTheSame(t *testing.T) {
	for _, vector := range [][]float32{nil, {1}, {0.1, -3e-9, 0, 1e30, 0.123456789}} {
		request := &genpinv1.GetContextRequest{
			Features:  &genpinv1.FeatureQuery{EntityId: `"vector":[1]`, Groups: []string{"vector"}},
			Documents: &genpinv1.DocumentQuery{Vector: vector, Filters: []*genpinv1.LabelFilter{{Name: "vector", Values: []string{"]"}}}},
		}
		encoded, err := EncodeRequest(request)
		require.NoError(t, err)
		var decoded genpinv1.GetContextRequest
		require.NoError(t, protojson.Unmarshal(encoded, &decoded))
		require.True(t, proto.Equal(request, &decoded), "%s", encoded)
		require.Equal(t, vector, request.Documents.Vector)
	}
}
