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

func TestRowsAreDecodedWithTheSchemaOfTheirHistory(t *testing.T) {
	cluster := &fakeCluster{}
	address, _ := startServer(t, cluster, &atomic.Bool{})
	c, err := New(Options{Gateways: []string{address}})
	require.NoError(t, err)
	defer c.Close()
	setColumnName := func(name string) {
		columns := []*genpinv1.Column{{Name: name, Type: genpinv1.ColumnType_COLUMN_TYPE_FLOAT32}}
		cluster.schema.Store(&genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{{Name: "usage", Columns: columns}}})
	}
	decodeColumnName := func(historyID, term uint64) string {
		group := &genpinv1.FeatureGroup{Name: "usage", PackedRow: row.AppendFloat32s(nil, []float32{1}), HistoryId: historyID, Term: term}
		columns, _, err := c.DecodeFeatures(t.Context(), group)
		require.NoError(t, err)
		return columns[0].Name
	}

	setColumnName("minutes")
	require.Equal(t, "minutes", decodeColumnName(2, 5))
	setColumnName("calls")
	require.Equal(t, "calls", decodeColumnName(4, 5))
	require.Equal(t, "calls", decodeColumnName(2, 3))
	require.EqualValues(t, 3, cluster.lastSchemaTerm.Load())
	require.Equal(t, "minutes", decodeColumnName(2, 5))
}

func TestUnpublishedSchemaIsFetchedOnlyForLaterRowsWithUnverifiedColumns(t *testing.T) {
	var fetchCount atomic.Int64
	cluster := &fakeCluster{onGetSchema: func(context.Context) { fetchCount.Add(1) }}
	address, _ := startServer(t, cluster, &atomic.Bool{})
	c, err := New(Options{Gateways: []string{address}})
	require.NoError(t, err)
	defer c.Close()
	setSchema := func(lastColumnName string, maxWrittenGeneration uint64) {
		columns := []*genpinv1.Column{{Name: "minutes", Type: genpinv1.ColumnType_COLUMN_TYPE_FLOAT32}, {Name: lastColumnName, Type: genpinv1.ColumnType_COLUMN_TYPE_FLOAT32}}
		groups := []*genpinv1.FeatureGroupSchema{{Name: "usage", Columns: columns}, {Name: "account", Columns: columns}, {Name: "plan", Columns: columns}}
		cluster.schema.Store(&genpinv1.Schema{FeatureGroups: groups, MaxWrittenGeneration: maxWrittenGeneration})
	}
	requireDecoded := func(groupName string, columnCount int, writtenGeneration uint64, expectedName string, expectedFetchCount int64) {
		t.Helper()
		group := &genpinv1.FeatureGroup{Name: groupName, PackedRow: row.AppendFloat32s(nil, make([]float32, columnCount)), WrittenGeneration: writtenGeneration}
		columns, _, err := c.DecodeFeatures(t.Context(), group)
		require.NoError(t, err)
		require.Equal(t, expectedName, columns[columnCount-1].Name)
		require.Equal(t, expectedFetchCount, fetchCount.Load())
	}

	setSchema("discarded", 10)
	requireDecoded("usage", 1, 9, "minutes", 1)
	requireDecoded("account", 1, 10, "minutes", 1)
	requireDecoded("usage", 1, 11, "minutes", 1)
	setSchema("calls", 12)
	requireDecoded("usage", 2, 12, "calls", 2)
	setSchema("calls", 13)
	requireDecoded("account", 2, 13, "calls", 3)
	requireDecoded("usage", 2, 14, "calls", 3)
	setSchema("calls", 0)
	requireDecoded("plan", 1, 15, "minutes", 4)
	requireDecoded("plan", 2, 16, "calls", 4)

	// The columns of a schema without a limit stay verified after one with a limit has replaced it.
	extended := &genpinv1.Schema{MaxWrittenGeneration: 17, FeatureGroups: cluster.schema.Load().FeatureGroups}
	extended.FeatureGroups = append(extended.FeatureGroups, &genpinv1.FeatureGroupSchema{Name: "added", Columns: extended.FeatureGroups[0].Columns})
	cluster.schema.Store(extended)
	requireDecoded("added", 1, 17, "minutes", 5)
	requireDecoded("plan", 2, 18, "calls", 5)
	requireDecoded("added", 2, 18, "calls", 6)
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
