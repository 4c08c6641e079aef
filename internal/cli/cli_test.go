package cli

import (
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestBadCommandLineNamesItsCause(t *testing.T) {
	config := nodetest.NewConfig(t, cluster.Shape{})
	configPath := filepath.Join(t.TempDir(), "cluster.yaml")
	require.NoError(t, config.Save(configPath))
	for arguments, expected := range map[string]string{
		"read":                                   "nothing to read",
		"read --vector 1,x":                      `--vector "1,x" must be numbers`,
		"read --vector 1,null":                   `--vector "1,null" must be numbers`,
		"read --vector 1 --filter model":         `--filter "model" must have the form`,
		"read --vector 1 --filter-from-walk a=b": `--filter-from-walk "a=b" must have the form`,
		"read 7 --gateway http://localhost:1":    "must be a gRPC address",
		"read 7 --timeout 0s":                    "--timeout 0s must be positive",
		"status --timeout 100ms":                 "no answer through gateway " + config.Gateways[0].Address,
		"read 7 --timeout 100ms":                 "no answer through gateway " + config.Gateways[0].Address,
		"append missing.jsonl --json":            `{"error":{"message":"open missing.jsonl: no such file or directory"}}`,
		"nothing --json":                         `{"error":{"message":"unknown command`,
		"read --nothing --json":                  `{"error":{"message":"unknown flag`,
		"backfill --store edges --name a -":      `--store "edges" must be`,
		"backfill --store graph --name a":        "exactly one of FILE, --begin and --cancel",
		"coordinator --name gateway-0":           `node "gateway-0" has the role gateway`,
		"coordinator --name other":               `has no node named "other"`,
		"certificates":                           "set security.tls_directory",
	} {
		var stdout, stderr strings.Builder
		exitStatus := Run(t.Context(), append(strings.Fields(arguments), "--config", configPath), strings.NewReader(""), &stdout, &stderr)
		assert.Equal(t, 1, exitStatus, arguments)
		assert.Contains(t, stderr.String(), expected, arguments)
		assert.Empty(t, stdout.String(), arguments)
	}
}

func TestUnknownSubcommandIsAnError(t *testing.T) {
	for _, parent := range []string{"capture", "schema", "shards", "stream"} {
		var stderr strings.Builder
		assert.Equal(t, 1, Run(t.Context(), []string{parent, "mysql"}, strings.NewReader(""), io.Discard, &stderr), parent)
		assert.Contains(t, stderr.String(), `unknown command "mysql"`, parent)
	}
}

func TestLocalClusterMovesAwayFromPortsThatWereTaken(t *testing.T) {
	options := upFlags{directory: t.TempDir()}
	configPath := filepath.Join(options.directory, "cluster.yaml")
	first, err := prepareLocalCluster(configPath, options, true)
	require.NoError(t, err)
	defer first.ReleasePorts()
	for _, spec := range []*cluster.Node{first.Coordinators[0], first.Gateways[0]} {
		listener, err := net.Listen("tcp", spec.Address)
		require.NoError(t, err)
		defer listener.Close()
	}

	_, err = prepareLocalCluster(configPath, upFlags{directory: options.directory, port: defaultPort}, false)
	assert.ErrorContains(t, err, "gateway-0 cannot listen on "+first.Gateways[0].Address, "clients depend on a gateway's port")

	second, err := prepareLocalCluster(configPath, options, true)
	require.NoError(t, err)
	second.ReleasePorts()
	assert.Equal(t, first.ClusterID, second.ClusterID)
	assert.NotEqual(t, first.Coordinators[0].Address, second.Coordinators[0].Address)
	saved, err := cluster.Load(configPath)
	require.NoError(t, err)
	assert.Equal(t, second, saved)
}

func TestRestartedLocalClusterReservesItsSavedPorts(t *testing.T) {
	options := upFlags{directory: t.TempDir()}
	listAddresses := func() []string {
		config, err := prepareLocalCluster(filepath.Join(options.directory, "cluster.yaml"), options, true)
		require.NoError(t, err)
		t.Cleanup(config.ReleasePorts)
		return cluster.ListAddresses(config.ListNodes())
	}
	// No node listens, so only the reservation shows that the ports of the first call belong to another cluster.
	assert.NotEqual(t, listAddresses(), listAddresses())
}

func TestPortFlagIsSavedIfOnlyHTTPAddressesChange(t *testing.T) {
	directory := t.TempDir()
	configPath := filepath.Join(directory, "cluster.yaml")
	config, err := cluster.NewLoopback(cluster.DefaultShape, filepath.Join(directory, "data"))
	require.NoError(t, err)
	config.ReleasePorts()
	// This port is below those that other tests reserve.
	const port = 1700
	for index, gateway := range config.Gateways {
		gateway.Address = cluster.FormatLoopbackAddress(port + index)
	}
	require.NoError(t, config.Save(configPath))

	prepared, err := prepareLocalCluster(configPath, upFlags{directory: directory, port: port}, true)
	require.NoError(t, err)
	prepared.ReleasePorts()
	saved, err := cluster.Load(configPath)
	require.NoError(t, err)
	assert.Equal(t, cluster.FormatLoopbackAddress(port+httpPortOffset), saved.Gateways[0].HTTPAddress)
}
