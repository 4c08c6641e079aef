package cache

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestClientThatEvictsKeepsABodyFromItsSecondUse(t *testing.T) {
	index := NewClientIndex(1 << 10)
	sendBody := func(id string, oldestEpoch, epoch uint32) string {
		client := &genpinv1.DocumentCache{Id: 1, OldestEpoch: oldestEpoch, Epoch: epoch, AcceptsRenewals: true}
		entries := []Entry{{ID: []byte(id), Generation: 1}}
		index.FindBodies(client, entries)
		if entries[0].HeldBytes > 0 {
			return "omitted"
		}
		entries[0].Body = []byte("body")
		if index.RecordBody(client, &entries[0]) {
			return "kept"
		}
		return "sent"
	}
	require.Equal(t, "kept", sendBody("early", 0, 10))
	require.Equal(t, "omitted", sendBody("early", 1, 60))

	require.Equal(t, "sent", sendBody("popular", 1, 60))
	require.Equal(t, "kept", sendBody("popular", 2, 61))
	require.Equal(t, "omitted", sendBody("popular", 3, 62))

	require.Equal(t, "sent", sendBody("rare", 1, 60))
	require.Equal(t, "sent", sendBody("rare", 61, 120))
}
