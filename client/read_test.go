package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/row"
)

func TestRowsAreDecodedWithTheSchemaOfTheirHistoryAndGeneration(t *testing.T) {
	cluster := &fakeCluster{}
	address, _ := startServer(t, cluster, &atomic.Bool{})
	c, err := New(Options{Gateways: []string{address}})
	require.NoError(t, err)
	defer c.Close()
	setColumnName := func(name string) {
		columns := []*genpinv1.Column{{Name: name, Type: genpinv1.ColumnType_COLUMN_TYPE_FLOAT32}}
		cluster.schema.Store(&genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{{Name: "usage", Columns: columns}}})
	}
	decodeColumnName := func(historyID, schemaGeneration uint64) string {
		group := &genpinv1.FeatureGroup{Name: "usage", PackedRow: row.AppendFloat32s(nil, []float32{1}), HistoryId: historyID, SchemaGeneration: schemaGeneration}
		columns, _, err := c.DecodeFeatures(t.Context(), group)
		require.NoError(t, err)
		return columns[0].Name
	}

	setColumnName("minutes")
	require.Equal(t, "minutes", decodeColumnName(2, 5))
	setColumnName("calls")
	require.Equal(t, "calls", decodeColumnName(4, 5))
	require.Equal(t, "calls", decodeColumnName(2, 3))
	require.EqualValues(t, 3, cluster.lastSchemaGeneration.Load())
	require.Equal(t, "minutes", decodeColumnName(2, 5))
}

// observedContext closes isAwaited at the first call of Done.
type observedContext struct {
	context.Context
	once      sync.Once
	isAwaited chan struct{}
}

func (c *observedContext) Done() <-chan struct{} {
	c.once.Do(func() { close(c.isAwaited) })
	return c.Context.Done()
}

func TestConcurrentDecodesShareOneSchemaFetch(t *testing.T) {
	for name, isFirstCanceled := range map[string]bool{"first caller succeeds": false, "first caller is canceled": true} {
		t.Run(name, func(t *testing.T) {
			const waiterCount = 8
			fetches, release := make(chan struct{}, 100), make(chan struct{})
			cluster := &fakeCluster{onGetSchema: func(ctx context.Context) {
				fetches <- struct{}{}
				select {
				case <-release:
				case <-ctx.Done():
				}
			}}
			columns := []*genpinv1.Column{{Name: "minutes", Type: genpinv1.ColumnType_COLUMN_TYPE_FLOAT32}}
			cluster.schema.Store(&genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{{Name: "usage", Columns: columns}}})
			address, _ := startServer(t, cluster, &atomic.Bool{})
			c, err := New(Options{Gateways: []string{address}})
			require.NoError(t, err)
			defer c.Close()
			errs := make(chan error, waiterCount+1)
			decodeRow := func(ctx context.Context, generation uint64) {
				_, _, err := c.DecodeFeatures(ctx, &genpinv1.FeatureGroup{Name: "usage", PackedRow: row.AppendFloat32s(nil, []float32{1}), WrittenGeneration: generation})
				errs <- err
			}

			firstContext, cancelFirst := context.WithCancel(t.Context())
			defer cancelFirst()
			go decodeRow(firstContext, waiterCount)
			<-fetches
			for generation := range uint64(waiterCount) {
				ctx := &observedContext{Context: t.Context(), isAwaited: make(chan struct{})}
				go decodeRow(ctx, generation+1)
				<-ctx.isAwaited
			}
			if isFirstCanceled {
				cancelFirst()
				require.Error(t, <-errs)
			}
			close(release)
			for range waiterCount {
				require.NoError(t, <-errs)
			}
			if !isFirstCanceled {
				require.NoError(t, <-errs)
				require.Zero(t, len(fetches), "the number of additional fetches")
			}
		})
	}
}
