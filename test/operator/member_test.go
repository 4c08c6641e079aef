package operator_test

import (
	"context"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/security"
)

// The operator edits the cluster file and starts the successors first, so no file that they use names the old nodes.
func TestMembersAreReplacedWithAnEditedClusterFile(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	c := startClusterOfShape(ctx, t, cluster.Shape{OutboxNodeCount: 3, CoordinatorCount: 3, GatewayCount: 2, PartitionCount: 1})
	config, err := cluster.Load(c.GetConfigPath())
	require.NoError(t, err)
	replaced := []*cluster.Node{config.Outbox.Sets[0].Nodes[0], config.Coordinators[0], config.Gateways[0]}
	var oldNames []string
	for _, spec := range replaced {
		oldNames = append(oldNames, spec.Name)
		spec.Name = "successor-of-" + spec.Name
	}
	require.NoError(t, config.AssignPorts(replaced))
	t.Cleanup(config.ReleasePorts)
	require.NoError(t, security.Generate(config, nil))
	directory := t.TempDir()
	path := filepath.Join(directory, supervisor.ConfigFileName)
	require.NoError(t, config.Save(path))
	successors := clustertest.NewSupervisor(t, config, supervisor.Options{Directory: directory, ConfigPath: path})
	for _, spec := range replaced {
		require.NoError(t, successors.Start(spec.Name))
	}
	runCommand := func(arguments ...string) string {
		return clustertest.RunCommand(t, clustertest.GetBinary(t), successors, "", arguments...)
	}

	listed := runCommand("member", "list")
	for _, name := range oldNames {
		assert.Regexp(t, "(?m)^"+name+" .* active$", listed)
	}
	assert.NotRegexp(t, "successor-of-(outbox|coordinator)", listed)

	// The successors' file differs in both groups, so their peers refuse them until both changes are recorded.
	runCommand("member", "replace", oldNames[0], replaced[0].Name, "--no-wait")
	for index, name := range slices.Backward(oldNames) {
		listed = runCommand("member", "replace", name, replaced[index].Name)
	}
	for index, name := range oldNames {
		assert.NotRegexp(t, "(?m)^"+name+" ", listed)
		assert.Regexp(t, "(?m)^"+replaced[index].Name+" .* active$", listed)
	}
}
