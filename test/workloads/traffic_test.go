package workloads

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/bench/source"
)

// BenchmarkLargeTransaction times one transaction from its append until it is visible, beside usual reads.
func BenchmarkLargeTransaction(b *testing.B) {
	c := startLoadedCluster(b)
	c.warmDocumentCache(b)
	for _, transaction := range []struct {
		name       string
		kind       source.Kind
		eventCount int
	}{
		{"features", source.KindFeatures, 1000}, {"features", source.KindFeatures, 100_000},
		{"nodes", source.KindCustomer, 100_000}, {"documents", source.KindDocument, 10_000},
	} {
		b.Run(fmt.Sprintf("%s=%d", transaction.name, transaction.eventCount), func(b *testing.B) {
			writes := make([]source.Write, transaction.eventCount)
			for i := range writes {
				writes[i].Key = source.NewKey(transaction.kind, uint32(i), 0, 0)
			}
			events := c.dataset.BuildEvents(writes)
			c.measureWithOtherReads(b, func(ctx context.Context, _ *source.Random) error { return c.publishEvents(ctx, events) })
		})
	}
}

// BenchmarkBurst sends many reads at once and waits for the last answer, beside usual reads from another client.
func BenchmarkBurst(b *testing.B) {
	c := startLoadedCluster(b)
	c.warmDocumentCache(b)
	for _, readCount := range []int{1000, 10_000} {
		b.Run(fmt.Sprint("reads=", readCount), func(b *testing.B) {
			c.measureWithOtherReads(b, func(_ context.Context, random *source.Random) error {
				var recorder latencyRecorder
				var pending sync.WaitGroup
				for range readCount {
					c.startUsualRead(c.client, random, time.Now(), &recorder, &pending)
				}
				pending.Wait()
				return recorder.failure
			})
		})
	}
}

// BenchmarkHotKeys sends every read, and about 20,000 writes a second, to 10 customers, which change every period.
func BenchmarkHotKeys(b *testing.B) {
	const hotCustomerCount, transactionSize, transactionInterval = 10, 400, 20 * time.Millisecond
	c := startLoadedCluster(b)
	c.warmDocumentCache(b)
	for _, period := range []time.Duration{time.Hour, 100 * time.Millisecond} {
		startTime := time.Now()
		getHotKey := func(kind source.Kind, index int) source.Key {
			rank := int(time.Since(startTime)/period)*hotCustomerCount + index%hotCustomerCount
			return source.NewKey(kind, c.dataset.GetRankedCustomer(rank), 0, 0)
		}
		b.Run(fmt.Sprint("period=", period), func(b *testing.B) {
			ctx, cancel := context.WithCancel(b.Context())
			failures := make(chan error, 1)
			go func() {
				var err error
				for ticks := time.Tick(transactionInterval); err == nil && ctx.Err() == nil; <-ticks {
					writes := make([]source.Write, transactionSize)
					for i := range writes {
						writes[i].Key = getHotKey([]source.Kind{source.KindFeatures, source.KindCustomer}[i%2], i/2)
					}
					_, err = c.client.Append(b.Context(), c.dataset.BuildEvents(writes)...)
				}
				failures <- err
			}()
			defer func() {
				cancel()
				require.NoError(b, <-failures)
			}()
			c.measureClosedLoop(b, saturatingCallerCount, c.newUsualRead(func(request *genpinv1.GetContextRequest) {
				id := getHotKey(source.KindCustomer, int(time.Now().UnixMicro())).FormatID()
				request.Features.EntityId, request.Walk.StartNodeId = id, id
			}))
		})
	}
}

// BenchmarkSizes multiplies one size of the usual read or of the data by ten.
func BenchmarkSizes(b *testing.B) {
	for _, size := range []struct {
		name      string
		k         uint32
		overrides []string
	}{
		{name: "usual"},
		{name: "k=200", k: 200},
		{name: "text=10KB", overrides: []string{"min_text_bytes=1000", "max_text_bytes=20000"}},
		{name: "features=2000", overrides: []string{"features_per_group=500"}},
		{name: "dimension=1280", overrides: []string{"dimension=1280"}},
		{name: "documents=1M", overrides: []string{"document_count=1000000"}},
	} {
		b.Run(size.name, func(b *testing.B) {
			c := startLoadedCluster(b, size.overrides...)
			c.warmDocumentCache(b)
			c.runClosedLoops(b, "read", c.newUsualRead(func(request *genpinv1.GetContextRequest) { request.Documents.K = size.k }))
		})
	}
}
