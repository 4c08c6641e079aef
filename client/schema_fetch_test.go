package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/row"
)

// expiredOnceContext reports a past deadline at the first call of Deadline, so that a waiter starts its own fetch at once.
type expiredOnceContext struct {
	context.Context
	hasReported atomic.Bool
}

func (c *expiredOnceContext) Deadline() (time.Time, bool) {
	if c.hasReported.Swap(true) {
		return c.Context.Deadline()
	}
	return time.Now(), true
}

// startBlockedSchemaServer returns a client whose fetches each send a channel to fetches, and get an answer when that is closed.
func startBlockedSchemaServer(t *testing.T) (c *Client, fetches chan chan struct{}) {
	fetches = make(chan chan struct{}, 100)
	cluster := &fakeCluster{onGetSchema: func(ctx context.Context) {
		release := make(chan struct{})
		fetches <- release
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
	t.Cleanup(func() { c.Close() })
	return c, fetches
}

func startDecoding(ctx context.Context, c *Client, generation uint64) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, _, err := c.DecodeFeatures(ctx, &genpinv1.FeatureGroup{Name: "usage", PackedRow: row.AppendFloat32s(nil, []float32{1}), WrittenGeneration: generation})
		result <- err
	}()
	return result
}

func TestWaiterTakesTheSchemaFetchThatSucceedsFirst(t *testing.T) {
	for name, isSharedFirst := range map[string]bool{"shared fetch": true, "own fetch": false} {
		t.Run(name, func(t *testing.T) {
			c, fetches := startBlockedSchemaServer(t)
			startDecoding(t.Context(), c, 1)
			releaseShared := <-fetches
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			result := startDecoding(&expiredOnceContext{Context: ctx}, c, 1)
			releaseOwn := <-fetches
			if isSharedFirst {
				close(releaseShared)
			} else {
				close(releaseOwn)
			}
			require.NoError(t, <-result)
			require.NoError(t, ctx.Err())
		})
	}
}

func TestRowOfALaterGenerationDoesNotUseTheRunningSchemaFetch(t *testing.T) {
	c, fetches := startBlockedSchemaServer(t)
	startDecoding(t.Context(), c, 1)
	<-fetches
	result := startDecoding(t.Context(), c, 2)
	release := <-fetches
	running, _ := c.schemaFetches.Load(schemaKey{})
	require.EqualValues(t, 2, running.(*schemaFetch).generation)
	close(release)
	require.NoError(t, <-result)
}
