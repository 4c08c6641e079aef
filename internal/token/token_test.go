package token

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/apierror"
)

func TestDecodeReturnsEncodedContent(t *testing.T) {
	codec := NewCodec("a")
	generation, payload, err := codec.Decode(Page, "page_token", codec.Encode(Page, 42, []byte("cursor")))
	require.NoError(t, err)
	require.EqualValues(t, 42, generation)
	require.Equal(t, "cursor", string(payload))
}

func TestDecodeNamesFieldAndCause(t *testing.T) {
	codec := NewCodec("a")
	valid := codec.Encode(Lease, 7, nil)
	for text, expected := range map[string]string{
		"not a token":                       "malformed",
		valid[:len(valid)-1]:                "malformed",
		valid[:15] + "_" + valid[16:]:       "malformed",
		NewCodec("b").Encode(Lease, 7, nil): "another cluster",
		codec.Encode(Session, 7, nil):       "expected a lease token, got a session token",
		codec.Encode(Lease, 0, nil):         "generation 0",
	} {
		_, _, err := codec.Decode(Lease, "lease_token", text)
		require.ErrorContains(t, err, expected)
		require.Equal(t, "lease_token", apierror.FromError(err).Metadata[apierror.KeyField])
	}
}

func FuzzDecode(f *testing.F) {
	codec := NewCodec("a")
	f.Add(codec.Encode(Page, 9, []byte("cursor")))
	f.Add("\xff")
	f.Fuzz(func(t *testing.T, text string) {
		generation, payload, err := codec.Decode(Page, "page_token", text)
		if err != nil {
			require.Equal(t, apierror.InvalidArgument, apierror.GetReason(apierror.FromError(err).GRPCStatus().Err()))
			return
		}
		again, payloadAgain, err := codec.Decode(Page, "page_token", codec.Encode(Page, generation, payload))
		require.NoError(t, err)
		require.Equal(t, generation, again)
		require.Equal(t, payload, payloadAgain)
	})
}
