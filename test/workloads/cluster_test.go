// Package workloads times what the profiles of genpin-bench leave out, on a cluster of real processes and through
// the public interfaces. It has benchmarks only; journal/results-workloads.md has the commands and the results.
package workloads

import (
	"context"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/bench/profile"
	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
)

const loadBlockSize = 100

func TestMain(m *testing.M) { clustertest.Main(m) }

// testCluster is one outbox node, coordinator and gateway, and unreplicated shards.
type testCluster struct {
	*supervisor.Supervisor
	client  *client.Client
	binary  string
	dataset *source.Dataset
}

// findBinary returns the genpin that GENPIN_BINARY names, or else builds one.
func findBinary(b *testing.B) string {
	b.Helper()
	if path := os.Getenv("GENPIN_BINARY"); path != "" {
		return path
	}
	return clustertest.GetBinary(b)
}

// startCluster starts a cluster with the schema of the "local" profile at a fortieth of its customers, and no data.
// overrides are profile keys.
func startCluster(b *testing.B, overrides ...string) *testCluster {
	b.Helper()
	p, err := profile.Load("local", append([]string{
		"customer_count=100000", "large_account_count=0", "shape={graph_shard_count: 2, document_shard_count: 2}",
	}, overrides...)...)
	require.NoError(b, err)
	c := &testCluster{binary: findBinary(b), dataset: source.NewDataset(p, 1)}
	directory := b.TempDir()
	config, err := cluster.NewLoopback(p.Shape, directory)
	require.NoError(b, err)
	require.NoError(b, p.ApplyClusterSettings(config))
	c.Supervisor = clustertest.Start(b, config, supervisor.Options{Binary: c.binary, Directory: directory})
	c.client = c.newClient(b)
	_, err = c.client.ExtendSchema(b.Context(), c.dataset.BuildSchema())
	require.NoError(b, err)
	return c
}

// startLoadedCluster is startCluster with the profile's customers and documents.
func startLoadedCluster(b *testing.B, overrides ...string) *testCluster {
	b.Helper()
	c := startCluster(b, overrides...)
	c.loadEvents(b, c.dataset.Profile.CustomerCount, c.buildCustomer)
	c.loadEvents(b, c.dataset.Profile.DocumentCount, c.buildDocument)
	return c
}

func (c *testCluster) newClient(b *testing.B) *client.Client {
	b.Helper()
	created, err := client.New(client.Options{Gateways: cluster.ListAddresses(c.Config.Gateways)})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, created.Close()) })
	return created
}

func (c *testCluster) buildCustomer(index int) []*genpinv1.Event {
	return c.dataset.BuildEvents(c.dataset.AppendInitialCustomer(nil, uint32(index)))
}

func (c *testCluster) buildDocument(index int) []*genpinv1.Event {
	return c.dataset.BuildEvents([]source.Write{{Key: source.NewKey(source.KindDocument, uint32(index), 0, 0)}})
}

// loadEvents appends the events of itemCount items concurrently, and returns once they are published.
func (c *testCluster) loadEvents(b *testing.B, itemCount int, buildEvents func(index int) []*genpinv1.Event) {
	b.Helper()
	group, ctx := errgroup.WithContext(b.Context())
	group.SetLimit(4 * runtime.GOMAXPROCS(0))
	for start := 0; start < itemCount; start += loadBlockSize {
		group.Go(func() error {
			var events []*genpinv1.Event
			for index := start; index < min(start+loadBlockSize, itemCount); index++ {
				events = append(events, buildEvents(index)...)
			}
			return c.publishEvents(ctx, events)
		})
	}
	require.NoError(b, group.Wait())
}

// publishEvents appends one transaction and returns once a read sees it.
func (c *testCluster) publishEvents(ctx context.Context, events []*genpinv1.Event) error {
	receipt, err := c.client.Append(ctx, events...)
	if err != nil {
		return err
	}
	_, err = c.client.GetContext(ctx, &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "absent"}, SessionToken: receipt.SessionToken})
	return err
}
