package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestExpiredReadsLeaveTheQueueOfABlockedStream(t *testing.T) {
	request, err := (&genpinv1.GetContextRequest{Documents: &genpinv1.DocumentQuery{Vector: make([]float32, 1536)}}).MarshalVT()
	require.NoError(t, err)
	var queue requestQueue
	queue.addPing()
	expectedIDs := []uint64{0}
	const readCount = 10_000
	for id := uint64(1); id <= readCount; id++ {
		read := &pendingRead{id: id, encodedRequest: request, startTime: time.Duration(id) * time.Millisecond, timeout: 100 * time.Millisecond}
		if id%1000 == 0 {
			read.timeout = time.Hour
			expectedIDs = append(expectedIDs, id)
		}
		queue.addRead(read, read.startTime)
		require.Less(t, len(queue.messages), 20)
	}
	queue.dropExpired(time.Minute)
	var ids []uint64
	for !queue.isEmpty() {
		var batch genpinv1.ContextRequestBatch
		require.NoError(t, batch.UnmarshalVT(queue.takeMessage()))
		for _, item := range batch.Requests {
			ids = append(ids, item.Id)
		}
	}
	require.Equal(t, expectedIDs, ids)
}
