package fanout

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/storewire"
)

type liveTag struct {
	deadline time.Duration
	isHeavy  bool
	// hasEnded is nil for a read that never ends.
	hasEnded *bool
}

func (l liveTag) IsLive() bool               { return l.hasEnded == nil || !*l.hasEnded }
func (liveTag) GetStartTime() time.Duration  { return 0 }
func (l liveTag) GetDeadline() time.Duration { return l.deadline }
func (l liveTag) HasHeavySearch() bool       { return l.isHeavy }

type silentLink struct{}

func (silentLink) Send([]byte)       {}
func (silentLink) IsReceiving() bool { return false }
func (silentLink) Close()            {}

// sendingHandler supports only what adding a query needs.
type sendingHandler struct{ Handler[liveTag] }

// A host refuses a lookup whose result does not fit into the response behind the earlier results of its batch.
func TestLookupThatCouldOverflowTheResponseBeginsANewBatch(t *testing.T) {
	config := nodetest.NewConfig(t, cluster.Shape{ReplicaCount: 1})
	connect := func(string, string, string, func([]byte, error)) Link { return silentLink{} }
	router := NewRouter[liveTag](config, connect, sendingHandler{}, 0)
	for _, mebibytes := range []int{10, 20, 40, 1, 1} {
		router.AddLookup(liveTag{}, genpinv1.Store_STORE_FEATURE, 1, &storewire.Lookup{Key: []byte("k"), ByteLimit: mebibytes << 20})
	}
	var batchMebibytes []int
	for _, b := range router.unsent {
		batchMebibytes = append(batchMebibytes, b.resultBytes>>20)
	}
	require.Equal(t, []int{30, 40, 2}, batchMebibytes)
}

// K1379, K1853
func TestHeavySearchesHaveBatchesOfTheirOwnAndEachHasItsLatestDeadline(t *testing.T) {
	config := nodetest.NewConfig(t, cluster.Shape{ReplicaCount: 1, DocumentShardCount: 1})
	connect := func(string, string, string, func([]byte, error)) Link { return silentLink{} }
	router := NewRouter[liveTag](config, connect, sendingHandler{}, 0)
	for _, tag := range []liveTag{{3 * time.Second, false, nil}, {5 * time.Second, true, nil}, {2 * time.Second, false, nil}, {9 * time.Second, true, nil}} {
		require.Equal(t, 1, router.AddSearch(tag, nil))
	}
	batches := slices.Clone(router.unsent)
	router.SetTime(time.Second)
	require.Equal(t, 2, router.SendRound(genpinv1.Store_STORE_DOCUMENT))
	for index, expectedTimeout := range []time.Duration{2 * time.Second, 8 * time.Second} {
		var request genpinv1.StoreReadRequest
		require.NoError(t, request.UnmarshalVT(batches[index].message))
		require.Len(t, request.Searches, 2)
		require.EqualValues(t, (expectedTimeout + searchTimeoutMargin).Milliseconds(), request.SearchTimeoutMs)
	}
}

// K1910
func TestNextMessageCancelsABatchWhoseSearchesHaveAllEnded(t *testing.T) {
	config := nodetest.NewConfig(t, cluster.Shape{ReplicaCount: 1, DocumentShardCount: 1})
	connect := func(string, string, string, func([]byte, error)) Link { return silentLink{} }
	router := NewRouter[liveTag](config, connect, sendingHandler{}, 0)
	var haveEnded [2]bool
	for index := range haveEnded {
		router.AddSearch(liveTag{hasEnded: &haveEnded[index]}, nil)
	}
	sent := router.unsent[0]
	router.SetTime(time.Second)
	router.SendRound(genpinv1.Store_STORE_DOCUMENT)
	router.SetTime(time.Second + minCanceledAge)
	sendProbe := func() (canceledIDs []uint64) {
		probe := router.newBatch(sent.host)
		router.sendBatch(probe)
		var request genpinv1.StoreReadRequest
		require.NoError(t, request.UnmarshalVT(probe.message))
		return request.CanceledIds
	}
	haveEnded[0] = true
	require.Empty(t, sendProbe())
	haveEnded[1] = true
	require.Equal(t, []uint64{sent.id}, sendProbe())
	require.Empty(t, sendProbe())
}
