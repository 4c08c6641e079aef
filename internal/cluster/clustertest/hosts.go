package clustertest

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/security"
)

// StartSpareHosts starts store hosts without shards beside the nodes of running, whose own cluster file does not change.
// A name begins with its store, as in graph-a.
func StartSpareHosts(t testing.TB, running *supervisor.Supervisor, names ...string) *supervisor.Supervisor {
	t.Helper()
	config, err := cluster.Load(running.GetConfigPath())
	require.NoError(t, err)
	var added []*cluster.Node
	for _, name := range names {
		kind, _, _ := strings.Cut(name, "-")
		store := config.GetStore(cluster.StoreKind(kind))
		spec := &cluster.Node{Name: name, Shards: cluster.ShardList{}}
		store.Replicas = append(store.Replicas, spec)
		added = append(added, spec)
	}
	require.NoError(t, config.AssignPorts(added))
	t.Cleanup(config.ReleasePorts)
	directory := t.TempDir()
	path := filepath.Join(directory, supervisor.ConfigFileName)
	config.DataDirectory = filepath.Join(directory, "data")
	require.NoError(t, config.Save(path))
	extended, err := cluster.Load(path)
	require.NoError(t, err)
	if extended.Security.TLSDirectory != "" {
		require.NoError(t, security.Generate(extended, nil))
	}
	hosts := NewSupervisor(t, extended, supervisor.Options{Directory: directory, ConfigPath: path})
	for _, name := range names {
		require.NoError(t, hosts.Start(name))
	}
	require.NoError(t, hosts.WaitUntilServing(t.Context(), names...))
	return hosts
}

// RunCommand runs a command of binary on the cluster of processes, with a token that has every scope, and returns its
// standard output. The command must succeed.
func RunCommand(t testing.TB, binary string, processes *supervisor.Supervisor, input string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), binary, append(arguments, "--config", processes.GetConfigPath(), "--timeout", "1m")...)
	if tokenFile := processes.Config.Security.TokenFile; tokenFile != "" {
		tokens, err := security.LoadTokens(tokenFile)
		require.NoError(t, err)
		// Generate writes the administrator's token last.
		command.Env = append(command.Environ(), "GENPIN_TOKEN="+tokens[len(tokens)-1].Secret)
	}
	var errorOutput strings.Builder
	command.Stdin = strings.NewReader(input)
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "genpin %s: %s", strings.Join(arguments, " "), &errorOutput)
	return string(output)
}
