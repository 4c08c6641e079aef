package operator_test

import (
	"context"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/demo"
	"github.com/bilmora/genpin/internal/security"
	"github.com/bilmora/genpin/internal/wait"
)

// replaceSiteNodes starts successors of a site's nodes with an edited copy of the cluster file, as the manual says.
func replaceSiteNodes(t *testing.T, running *supervisor.Supervisor, site string) *supervisor.Supervisor {
	config, err := cluster.Load(running.GetConfigPath())
	require.NoError(t, err)
	for _, spec := range config.ListSiteNodes(site) {
		spec.Name += "-new"
	}
	require.NoError(t, config.AssignPorts(config.ListSiteNodes(site)))
	t.Cleanup(config.ReleasePorts)
	require.NoError(t, security.Generate(config, nil))
	directory := t.TempDir()
	path := filepath.Join(directory, supervisor.ConfigFileName)
	require.NoError(t, config.Save(path))
	successors := clustertest.NewSupervisor(t, config, supervisor.Options{Directory: directory, ConfigPath: path})
	for _, spec := range config.ListSiteNodes(site) {
		require.NoError(t, successors.Start(spec.Name))
	}
	return successors
}

// Each site is lost and rebuilt in turn, so in the end no node and no gateway of the client's options is left.
func TestEverySiteIsRebuiltAtNewAddresses(t *testing.T) {
	if testing.Short() {
		t.Skip("the test runs 36 processes")
	}
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	defer cancel()
	shape := cluster.Shape{SiteCount: 3, OutboxNodeCount: 3, CoordinatorCount: 3, GatewayCount: 3, ReplicaCount: 3, PartitionCount: 1}
	c := startClusterOfShape(ctx, t, shape)
	session := c.client.NewSession()
	// The demo's schema is published before the reads begin.
	require.NoError(t, wait.Poll(ctx, 50*time.Millisecond, testTimeout, func() error {
		_, err := session.GetContext(ctx, demo.NewRequest())
		return err
	}))
	readContext, stopReads := context.WithCancel(ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stopReads()
	readers.Go(func() {
		for wait.Sleep(readContext, 20*time.Millisecond) == nil {
			if _, err := c.client.GetContext(readContext, demo.NewRequest()); readContext.Err() == nil {
				assert.NoError(t, err)
			}
		}
	})
	newest := c.Supervisor
	for index, site := range c.Config.ListSites() {
		for _, spec := range c.Config.ListSiteNodes(site) {
			require.NoError(t, c.Kill(spec.Name))
		}
		newest = replaceSiteNodes(t, newest, site)
		for range 2 {
			output := clustertest.RunCommand(t, clustertest.GetBinary(t), newest, "", "site", "rebuild", site)
			require.Contains(t, output, "Site "+site+" serves.")
		}
		receipt, err := c.client.Append(ctx, &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: site, Type: "site"}}})
		require.NoError(t, err)
		session.Observe(receipt)
		_, err = session.GetContext(ctx, demo.NewRequest())
		require.NoError(t, err)
		for _, written := range c.Config.ListSites()[:index+1] {
			response, err := session.GetContext(ctx, &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: written}})
			require.NoError(t, err)
			require.Equal(t, "site", response.Walk.Start.GetType())
		}
	}
	status, err := c.client.GetStatus(ctx)
	require.NoError(t, err)
	require.Empty(t, status.UnreachableNodes)
	for _, kind := range cluster.StoreKinds {
		for _, lost := range c.Config.GetStore(kind).Replicas {
			drain, err := c.client.MoveShards(ctx, &genpinv1.MoveShardsRequest{From: []string{lost.Name}, WithoutReplacement: true, DryRun: true})
			require.NoError(t, err)
			require.Empty(t, drain.Changes, "%s still has shards", lost.Name)
		}
	}
}
