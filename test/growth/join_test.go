package growth

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/security"
	"github.com/bilmora/genpin/internal/testlog"
	"github.com/bilmora/genpin/test/audit"
)

// Every node is replaced by one that knows only addresses and its credentials. The new ones then restart without the old.
func TestNodesJoinWithoutAClusterFile(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	config, err := cluster.NewLoopback(cluster.Shape{}, filepath.Join(directory, "data"))
	require.NoError(t, err)
	t.Cleanup(config.ReleasePorts)
	config.Security = cluster.Security{TLSDirectory: filepath.Join(directory, "tls"), TokenFile: filepath.Join(directory, "tokens.yaml")}
	require.NoError(t, security.Generate(config, nil))
	founders := clustertest.Start(t, config, supervisor.Options{Directory: directory})
	_, token, err := audit.LoadCredentials(config.Security)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	waitForOutput := func(commandLine, input, expected string) {
		var output []byte
		err := waitUntil(ctx, commandLine+" prints "+expected, func() bool {
			command := exec.CommandContext(ctx, clustertest.GetBinary(t), append(strings.Fields(commandLine), "--config", founders.GetConfigPath())...)
			command.Env = append(os.Environ(), "GENPIN_TOKEN="+token)
			command.Stdin = strings.NewReader(input)
			var err error
			output, err = command.CombinedOutput()
			return err == nil && strings.Contains(string(output), expected)
		})
		require.NoError(t, err, "%s", output)
	}
	waitForOutput("append -", `{"put_node": {"id": "a", "type": "before-the-join"}}`, "")

	var joiners []*cluster.Node
	for _, founder := range config.ListNodes() {
		joiners = append(joiners, &cluster.Node{Name: "new-" + founder.Name, Role: founder.Role, Store: founder.Store})
	}
	require.NoError(t, config.AssignPorts(joiners))
	contacts := config.Gateways[0].Address + "," + joiners[0].Address
	startJoiner := func(spec *cluster.Node) (kill func()) {
		arguments := []string{
			string(spec.Role), "--name", spec.Name, "--join", contacts, "--address", spec.Address,
			"--http-address", spec.HTTPAddress, "--tls-directory", config.Security.TLSDirectory,
		}
		if spec.Role != cluster.RoleGateway {
			arguments = append(arguments, "--data-directory", filepath.Join(directory, spec.Name))
		}
		switch spec.Role {
		case cluster.RoleStore:
			arguments = append(arguments, "--store", string(spec.Store), "--shards", "0")
		case cluster.RoleGateway, cluster.RoleOutbox:
			arguments = append(arguments, "--token-file", config.Security.TokenFile)
		}
		command := exec.Command(clustertest.GetBinary(t), arguments...)
		command.Stderr = testlog.GetWriter(t)
		require.NoError(t, command.Start())
		kill = func() {
			_ = command.Process.Kill() // It may have been killed before.
			_ = command.Wait()
		}
		t.Cleanup(kill)
		return kill
	}
	output, err := exec.CommandContext(ctx, clustertest.GetBinary(t), "coordinator", "--name", "coordinator-0", "--join", contacts,
		"--address", joiners[1].Address, "--http-address", joiners[1].HTTPAddress, "--data-directory", t.TempDir(),
		"--tls-directory", config.Security.TLSDirectory).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "give this node another name")

	var kills []func()
	for index, spec := range joiners {
		founderName := config.ListNodes()[index].Name
		waitForOutput("certificates --node "+spec.Name+" --address "+spec.Address, "", "")
		kills = append(kills, startJoiner(spec))
		switch spec.Role {
		case cluster.RoleStore:
			waitForOutput("status", "", spec.Name)
			waitForOutput("shards drain --without-replacement "+founderName, "", "")
		case cluster.RoleGateway:
			waitForOutput("member list", "", spec.Name)
			waitForOutput("member remove "+founderName, "", spec.Name)
		default:
			waitForOutput("member replace "+founderName+" "+spec.Name+" --address "+spec.Address, "", spec.Name)
		}
	}
	require.NoError(t, founders.Close())
	for _, kill := range kills {
		kill()
	}
	for _, spec := range joiners {
		startJoiner(spec)
	}
	gatewayFlag := " --gateway " + joiners[len(joiners)-1].Address
	waitForOutput("append -"+gatewayFlag, `{"put_node": {"id": "b", "type": "after-the-join"}}`, "")
	waitForOutput("read a --omit-features"+gatewayFlag, "", "before-the-join")
	waitForOutput("read b --omit-features"+gatewayFlag, "", "after-the-join")
}
