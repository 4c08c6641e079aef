package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/cli"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/security"
	"github.com/bilmora/genpin/test/audit"
)

const (
	// RecoveryTimeout is the simulated time in which a cluster without faults must serve again.
	RecoveryTimeout = time.Minute
	pollInterval    = 50 * time.Millisecond
	callTimeout     = 2 * time.Second
	maxWarningCount = 40
)

// DefaultShape has 14 nodes: outbox-0 to -2, coordinator-0 to -2, gateway-0 and -1, and feature-0-0, feature-0-1 and
// their like for graph and document.
var DefaultShape = cluster.Shape{
	OutboxNodeCount: 3, PartitionCount: 1, CoordinatorCount: 3, GatewayCount: 2, ReplicaCount: 2,
	GraphShardCount: 4, GraphShardsPerHost: 4, DocumentShardCount: 2, DocumentShardsPerHost: 2,
}

// Options describes a simulated cluster. The zero value is valid.
type Options struct {
	// Seed defaults to 1.
	Seed uint64
	// Shape defaults to DefaultShape.
	Shape   cluster.Shape
	UsesTLS bool
	// Configure, if set, changes the cluster file. That has fault_injection, a lease_ttl of 6 s and a checkpoint
	// interval of 3 s.
	Configure func(*cluster.Config)
	// IsStopped leaves it to the scenario to start the nodes.
	IsStopped bool
}

// Cluster is a simulated cluster. Its methods fail the test instead of returning errors, so they belong on the
// scenario's goroutine. A parameter named nodes takes the terms of ListNodes.
type Cluster struct {
	// T is the test within the bubble. Scenarios must use it instead of the one that they passed to Run.
	T          *testing.T
	Config     *cluster.Config
	Platform   *Platform
	Supervisor *supervisor.Supervisor
	// Client is connected to every gateway and outbox node. ClientOptions are its options.
	Client        *client.Client
	ClientOptions client.Options
}

// Run calls scenario with a new cluster whose nodes serve. It is RunOnPlatform otherwise.
func Run(t *testing.T, options Options, scenario func(*Cluster)) {
	t.Helper()
	RunOnPlatform(t, cmp.Or(options.Seed, 1), func(t *testing.T, platform *Platform) {
		c := newCluster(t, platform, options)
		if !options.IsStopped {
			c.Start("all")
			c.WaitUntilServing("all")
		}
		scenario(c)
	})
}

func newCluster(t *testing.T, platform *Platform, options Options) *Cluster {
	config, err := platform.NewConfig(cmp.Or(options.Shape, DefaultShape), "")
	require.NoError(t, err)
	config.FaultInjection = true
	config.DocumentCacheSize = 8 << 20
	audit.SetLeaseTTL(config, 6*time.Second)
	if options.Configure != nil {
		options.Configure(config)
	}
	c := &Cluster{T: t, Config: config, Platform: platform}
	c.ClientOptions = client.Options{
		Gateways: cluster.ListAddresses(config.Gateways),
		Outbox:   cluster.ListAddresses(config.ListOutboxNodes()),
		Dial:     platform.Dial,
	}
	if options.UsesTLS {
		c.enableTLS()
	}
	c.Supervisor, err = supervisor.New(config, supervisor.Options{Platform: platform, Directory: platform.Directory})
	require.NoError(t, err)
	c.Client, err = client.New(c.ClientOptions)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			c.logWarnings()
		}
	})
	return c
}

func (c *Cluster) enableTLS() {
	c.Config.Security = cluster.Security{
		TLSDirectory: filepath.Join(c.Platform.Directory, "tls"),
		TokenFile:    filepath.Join(c.Platform.Directory, "tokens.yaml"),
	}
	require.NoError(c.T, security.Generate(c.Config, nil))
	var err error
	c.ClientOptions.TLS, c.ClientOptions.Token, err = audit.LoadCredentials(c.Config.Security)
	require.NoError(c.T, err)
	require.NoError(c.T, os.Setenv("GENPIN_TOKEN", c.ClientOptions.Token))
}

// ListNodes returns the names of the nodes that match any of terms, in the order of the cluster file. A term is a
// node's name, a role, a store, a site, or "all".
func (c *Cluster) ListNodes(terms ...string) (names []string) {
	c.T.Helper()
	isMatched := map[string]bool{}
	for _, spec := range c.Supervisor.ListNodes() {
		for _, term := range terms {
			if slices.Contains([]string{spec.Name, string(spec.Role), string(spec.Store), spec.Site, "all"}, term) {
				isMatched[term] = true
				names = append(names, spec.Name)
			}
		}
	}
	for _, term := range terms {
		require.True(c.T, isMatched[term], "term %q matches no node", term)
	}
	return slices.Compact(names)
}

// WaitUntil repeats check, with a context that ends after 2 s, until it returns nil. It fails after timeout.
func (c *Cluster) WaitUntil(timeout time.Duration, check func(context.Context) error) {
	c.T.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		ctx, cancel := context.WithTimeout(c.T.Context(), callTimeout)
		err := check(ctx)
		cancel()
		if err == nil {
			return
		}
		now := time.Now().UTC()
		require.True(c.T, now.Before(deadline), "after %v, at %s: %v", timeout, now.Format(logTimeFormat), err)
	}
}

// WaitUntilServing waits until the nodes pass their health check, for at most RecoveryTimeout.
func (c *Cluster) WaitUntilServing(nodes ...string) {
	c.T.Helper()
	ctx, cancel := context.WithTimeout(c.T.Context(), RecoveryTimeout)
	defer cancel()
	require.NoError(c.T, c.Supervisor.WaitUntilServing(ctx, c.ListNodes(nodes...)...))
}

// RunCommand runs a genpin command, such as "status" or "append -", with --config and the given standard input. It
// returns both outputs, which the error of a failed command repeats. Commands that start nodes are not supported.
func (c *Cluster) RunCommand(commandLine, input string) (string, error) {
	var output strings.Builder
	arguments := append(strings.Fields(commandLine), "--config", c.Supervisor.GetConfigPath())
	ctx := cli.WithNetwork(c.T.Context(), c.Platform)
	if cli.Run(ctx, arguments, strings.NewReader(input), &output, &output) != 0 {
		return output.String(), fmt.Errorf("genpin %s failed: %s", commandLine, &output)
	}
	return output.String(), nil
}

// WaitForOutput repeats RunCommand until it succeeds and prints expected, for at most RecoveryTimeout.
func (c *Cluster) WaitForOutput(commandLine, input, expected string) {
	c.T.Helper()
	c.WaitUntil(RecoveryTimeout, func(context.Context) error {
		output, err := c.RunCommand(commandLine, input)
		if err == nil && !strings.Contains(output, expected) {
			err = fmt.Errorf("genpin %s printed %s, expected %q", commandLine, output, expected)
		}
		return err
	})
}

// ReadLog returns what all processes of a node have logged.
func (c *Cluster) ReadLog(name string) string {
	c.T.Helper()
	content, err := os.ReadFile(c.Supervisor.GetLogPath(name))
	if !errors.Is(err, os.ErrNotExist) {
		require.NoError(c.T, err)
	}
	return string(content)
}

// logWarnings prints the last warnings and errors of all nodes, in the order of time.
func (c *Cluster) logWarnings() {
	var warnings []string
	for _, name := range c.ListNodes("all") {
		for line := range strings.Lines(c.ReadLog(name)) {
			if !strings.Contains(line, " level=INFO ") {
				warnings = append(warnings, line)
			}
		}
	}
	slices.Sort(warnings)
	c.T.Logf("the nodes' last warnings:\n%s", strings.Join(warnings[max(len(warnings)-maxWarningCount, 0):], ""))
}
