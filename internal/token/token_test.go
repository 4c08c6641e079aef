package token

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/apierror"
)

func TestDecodeReturnsEncodedContent(t *testing.T) {
	codec := NewCodec("a")
	for kind, payload := range map[Kind]string{Session: "", Lease: "", Page: "the cursor"} {
		for _, historyID := range []uint64{0, NewHistoryID()} {
			expected := Content{HistoryID: historyID, Generation: 42, Payload: []byte(payload)}
			content, err := codec.Decode(kind, "token", codec.Encode(kind, expected))
			require.NoError(t, err)
			require.Equal(t, expected, content)
		}
	}
}

func TestPageTokenOfFirstReleaseHistoryNamesIt(t *testing.T) {
	codec := NewCodec("a")
	expected := Content{HistoryID: 7, Generation: 42, Payload: []byte("the cursor")}
	content, err := codec.Decode(Page, "page_token", codec.Encode(Page, expected))
	require.NoError(t, err)
	require.Equal(t, expected, content)
	for range 100 {
		require.False(t, IsFirstReleaseHistory(NewHistoryID()))
	}
}

func TestDecodeNamesFieldAndCause(t *testing.T) {
	codec := NewCodec("a")
	content := Content{HistoryID: 2, Generation: 7}
	valid := codec.Encode(Lease, content)
	for text, expected := range map[string]string{
		"not a token":                        "malformed",
		valid[:len(valid)-1]:                 "malformed",
		valid[:15] + "_" + valid[16:]:        "malformed",
		NewCodec("b").Encode(Lease, content): "another cluster",
		codec.Encode(Session, content):       "expected a lease token, got a session token",
		codec.Encode(Page, content):          "expected a lease token, got a page token",
		codec.Encode(Lease, Content{}):       "generation 0",
	} {
		_, err := codec.Decode(Lease, "lease_token", text)
		require.ErrorContains(t, err, expected)
		require.Equal(t, "lease_token", apierror.FromError(err).Metadata[apierror.KeyField])
	}
}

func FuzzDecode(f *testing.F) {
	codec := NewCodec("a")
	f.Add(codec.Encode(Page, Content{HistoryID: 2, Generation: 9, Payload: []byte("cursor")}))
	f.Add("\xff")
	f.Fuzz(func(t *testing.T, text string) {
		content, err := codec.Decode(Page, "page_token", text)
		if err != nil {
			require.Equal(t, apierror.InvalidArgument, apierror.GetReason(apierror.FromError(err).GRPCStatus().Err()))
			return
		}
		again, err := codec.Decode(Page, "page_token", codec.Encode(Page, content))
		require.NoError(t, err)
		require.Equal(t, content.Generation, again.Generation)
		require.Equal(t, content.Payload, again.Payload)
	})
}

func TestLaggingSourcesSurviveEncoding(t *testing.T) {
	codec := NewCodec("a")
	for _, kind := range []Kind{Lease, Page} {
		expected := Content{HistoryID: 2, Generation: 42, Payload: []byte("payload"), LaggingSources: []byte("sources")}
		content, err := codec.Decode(kind, "token", codec.Encode(kind, expected))
		require.NoError(t, err)
		require.Equal(t, expected, content)
	}
}
