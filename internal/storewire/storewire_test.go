package storewire

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestLookupDecodesWithGeneratedCode(t *testing.T) {
	encoded := AppendLookup(nil, 5, &Lookup{
		Key: []byte("k"), Subkeys: []string{"", "b"}, ScanLimit: 300, ScanPrefix: []byte("p"), ScanAfter: []byte("pa"),
		VersionLimit: 7, ByteLimit: 1 << 20,
	})
	var decoded genpinv1.StoreReadRequest
	require.NoError(t, proto.Unmarshal(encoded, &decoded))
	expected := &genpinv1.StoreReadRequest{Lookups: []*genpinv1.Lookup{{
		Generation: 5, Key: []byte("k"), Subkeys: [][]byte{{}, []byte("b")}, ScanLimit: 300, ScanPrefix: []byte("p"), ScanAfter: []byte("pa"),
		VersionLimit: 7, ByteLimit: 1 << 20,
	}}}
	require.True(t, proto.Equal(expected, &decoded))
}

func TestLookupResultDecodesItsLimits(t *testing.T) {
	encoded, err := proto.Marshal(&genpinv1.LookupResult{HasMore: true, ScannedThrough: []byte("s"), RequiredBytes: 300})
	require.NoError(t, err)
	var result LookupResult
	require.True(t, result.Decode(encoded))
	require.Equal(t, LookupResult{HasMore: true, ScannedThrough: []byte("s"), RequiredBytes: 300}, result)
}

func TestSplitDocumentDropsVectorAndText(t *testing.T) {
	encode := func(document *genpinv1.StoredDocument) []byte {
		encoded, err := document.MarshalVT()
		require.NoError(t, err)
		return encoded
	}
	labels := []string{"a=1", "b=2"}
	beforeText, beforeVector := SplitDocument(encode(&genpinv1.StoredDocument{Labels: labels, Text: "text", Vector: []float32{1}}))
	require.Equal(t, encode(&genpinv1.StoredDocument{Labels: labels}), beforeText)
	require.Equal(t, encode(&genpinv1.StoredDocument{Labels: labels, Text: "text"}), beforeVector)
}

// Whatever the generated code accepts must decode to the same rows and hits, and nothing may panic.
func FuzzResultsMatchGeneratedCode(f *testing.F) {
	lookup, _ := (&genpinv1.LookupResult{HasMore: true, Rows: []*genpinv1.Row{{Subkey: []byte("s"), Value: make([]byte, 200), WrittenGeneration: 1 << 40}, {}}}).MarshalVT()
	search, _ := (&genpinv1.SearchResult{Hits: []*genpinv1.SearchHit{{Id: []byte("d"), Score: -0.5, WrittenGeneration: 3, Value: []byte("v")}}}).MarshalVT()
	for _, seed := range [][]byte{lookup, search, lookup[:20], {0x0a}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var result LookupResult
		var expectedLookup genpinv1.LookupResult
		if result.Decode(encoded) && expectedLookup.UnmarshalVT(encoded) == nil {
			require.Len(t, result.Rows, len(expectedLookup.Rows))
			for i, row := range expectedLookup.Rows {
				require.Equal(t, []any{string(row.Subkey), string(row.Value), row.WrittenGeneration},
					[]any{string(result.Rows[i].Subkey), string(result.Rows[i].Value), result.Rows[i].Generation})
			}
		}
		var expectedSearch genpinv1.SearchResult
		isValid := proto.Unmarshal(encoded, &expectedSearch) == nil && new(genpinv1.SearchResult).UnmarshalVT(encoded) == nil
		hits, count := HitReader{Rest: encoded}, 0
		for ; hits.Next(); count++ {
			if isValid {
				require.Equal(t, string(expectedSearch.Hits[count].Id), string(hits.ID))
				require.Equal(t, expectedSearch.Hits[count].WrittenGeneration, hits.Generation)
			}
		}
		if isValid {
			require.Len(t, expectedSearch.Hits, count)
		}
	})
}
