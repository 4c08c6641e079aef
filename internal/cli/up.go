package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/demo"
	"github.com/bilmora/genpin/internal/limits"
)

// restartDelay keeps a node that fails at every start from using a whole core.
const restartDelay = time.Second

type upFlags struct {
	directory             string
	port, siteCount       int
	isDemo, isInitialLoad bool
}

// upResult is printed once, when the cluster is ready.
type upResult struct {
	ClusterID            string         `json:"cluster_id"`
	ConfigPath           string         `json:"config_path"`
	GatewayAddresses     []string       `json:"gateway_addresses"`
	GatewayHTTPAddresses []string       `json:"gateway_http_addresses"`
	OutboxHTTPAddresses  []string       `json:"outbox_http_addresses"`
	ProcessIDs           map[string]int `json:"process_ids"`
	Sites                []upSite       `json:"sites,omitempty"`
	DemoRequest          *jsonMessage   `json:"demo_request,omitempty"`
	DemoResponse         *jsonMessage   `json:"demo_response,omitempty"`
}

func newUpCommand() *cobra.Command {
	var options upFlags
	command := &cobra.Command{
		Use:   "up",
		Short: "Run a whole cluster on this machine until Ctrl-C",
		Long: `Run every node as its own process on loopback, and restart any that crashes.
The directory keeps the cluster file, the data and the logs; delete it to create a new cluster.`,
		Example: "  genpin up --demo\n  genpin up --demo --sites 3",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := runUp(command, options); command.Context().Err() == nil {
				return err
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.BoolVar(&options.isDemo, "demo", false, "load sample data, keep changing it, and show a read")
	flags.StringVar(&options.directory, "directory", ".genpin", "where the cluster file, the data and the logs are kept")
	flags.IntVar(&options.port, "port", defaultPort, fmt.Sprintf("gRPC port of the first gateway; its HTTP port is %d higher; 0 picks free ports", httpPortOffset))
	flags.BoolVar(&options.isInitialLoad, "initial-load", false, "create the cluster closed: load it at full speed, then run \"genpin open\"")
	flags.IntVar(&options.siteCount, "sites", 0, "create the cluster with this many sites, and emulate the distances between them")
	command.MarkFlagsMutuallyExclusive("demo", "initial-load")
	return command
}

func runUp(command *cobra.Command, options upFlags) (err error) {
	if err := os.MkdirAll(options.directory, 0o700); err != nil {
		return err
	}
	lock, err := vfs.Default.Lock(filepath.Join(options.directory, "lock"))
	if err != nil {
		return fmt.Errorf("lock %s (is \"genpin up\" already running?): %w", options.directory, err)
	}
	defer lock.Close()
	configPath := filepath.Join(options.directory, supervisor.ConfigFileName)
	config, err := prepareLocalCluster(configPath, options, command.Flags().Changed("port"))
	if err != nil {
		return err
	}
	defer config.ReleasePorts()
	binary, err := os.Executable()
	if err != nil {
		return err
	}

	local := &localCluster{command: command, logger: slog.New(newLogHandler(command, slog.LevelInfo)), started: make(chan struct{})}
	local.processes, err = supervisor.New(config, supervisor.Options{Binary: binary, Directory: options.directory, ConfigPath: configPath, OnExit: local.restartNode})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, local.processes.Close()) }()
	local.logger.Info("starting", "node_count", len(config.ListNodes()), "directory", options.directory)
	if err := local.processes.StartAll(); err != nil {
		return err
	}
	if err := local.waitUntilServing(command.Context()); err != nil {
		return err
	}
	close(local.started)
	if options.isDemo {
		return local.runDemo()
	}
	if err := printResult(command, local.describe(), writeUpResult); err != nil {
		return err
	}
	<-command.Context().Done()
	return nil
}

// memberRefreshInterval separates the checks for removed members while `genpin up` waits for its nodes.
const memberRefreshInterval = 2 * time.Second

type localCluster struct {
	command   *cobra.Command
	logger    *slog.Logger
	processes *supervisor.Supervisor
	// started is closed once every node has served. A node that ends before it has served fails the command.
	started chan struct{}
}

// waitUntilServing does not wait for a node that `genpin member` has removed, because that never serves.
func (l *localCluster) waitUntilServing(ctx context.Context) error {
	for {
		var names []string
		members := l.processes.Dialer.GetMembers()
		for _, spec := range l.processes.Config.ListNodes() {
			if !spec.Role.HasRaftGroups() || members.FindNode(spec.Name).Name != "" {
				names = append(names, spec.Name)
			}
		}
		attemptContext, cancel := context.WithTimeout(ctx, memberRefreshInterval)
		err := l.processes.WaitUntilServing(attemptContext, names...)
		isLate := attemptContext.Err() != nil
		cancel()
		if err == nil || !isLate || ctx.Err() != nil {
			return err
		}
		_ = l.processes.Dialer.RefreshMembers(ctx) // The next attempt names a node that does not run.
	}
}

func (l *localCluster) restartNode(exit supervisor.Exit) {
	if exit.IsRequested {
		return
	}
	<-l.started
	l.logger.Warn("restarting a node that ended", "node", exit.Name, "state", exit.State.String(), "log", l.processes.GetLogPath(exit.Name))
	select {
	case <-l.command.Context().Done():
	case <-time.After(restartDelay):
		if err := l.processes.Start(exit.Name); err != nil {
			l.logger.Error("cannot restart a node", "error", err)
		}
	}
}

func (l *localCluster) describe() upResult {
	config := l.processes.Config
	result := upResult{
		ClusterID: config.ClusterID, ConfigPath: l.processes.GetConfigPath(),
		GatewayAddresses: cluster.ListAddresses(config.Gateways), ProcessIDs: map[string]int{}, Sites: describeSites(config),
	}
	for _, spec := range config.ListNodes() {
		result.ProcessIDs[spec.Name] = l.processes.GetPID(spec.Name)
		switch spec.Role {
		case cluster.RoleGateway:
			result.GatewayHTTPAddresses = append(result.GatewayHTTPAddresses, spec.HTTPAddress)
		case cluster.RoleOutbox:
			result.OutboxHTTPAddresses = append(result.OutboxHTTPAddresses, spec.HTTPAddress)
		}
	}
	return result
}

func (l *localCluster) runDemo() error {
	ctx := l.command.Context()
	options, err := connectionFlags{configPath: l.processes.GetConfigPath()}.getClientOptions()
	if err != nil {
		return err
	}
	genpinClient, err := client.New(options)
	if err != nil {
		return err
	}
	defer genpinClient.Close()
	writer, sessionToken, err := demo.Load(ctx, genpinClient)
	if err != nil {
		return err
	}
	readContext, cancel := context.WithTimeout(ctx, limits.MaxReadTimeout)
	defer cancel()
	firstRequest := demo.NewRequest()
	firstRequest.SessionToken = sessionToken
	response, err := genpinClient.GetContext(readContext, firstRequest)
	if err != nil {
		return fmt.Errorf("read the demo's data: %w", err)
	}
	if err := l.printDemo(demo.NewRequest(), response); err != nil {
		return err
	}
	return writer.KeepChanging(ctx)
}

func (l *localCluster) printDemo(request *genpinv1.GetContextRequest, response *genpinv1.GetContextResponse) error {
	body, err := formatJSON(request)
	if err != nil {
		return err
	}
	result := l.describe()
	result.DemoRequest, result.DemoResponse = &jsonMessage{request}, &jsonMessage{response}
	return printResult(l.command, result, func(writer io.Writer, result upResult) {
		fmt.Fprint(writer, "\nOne read across three stores, all from ")
		writeContext(writer, request, response, terminalStyle)
		fmt.Fprintf(writer, "\nThe data keeps changing. Repeat that read with:\n\n  curl -s http://%s/v1/context -d '%s'\n\n", result.GatewayHTTPAddresses[0], body)
		writeUpResult(writer, result)
	})
}

func writeUpResult(writer io.Writer, result upResult) {
	fmt.Fprintf(writer, "gateways (gRPC)\t%s\ngateways (HTTP)\t%s\noutbox (HTTP)\t%s\ncluster file\t%s\n",
		strings.Join(result.GatewayAddresses, " "), strings.Join(result.GatewayHTTPAddresses, " "), strings.Join(result.OutboxHTTPAddresses, " "), result.ConfigPath)
	writeUpSites(writer, result)
	fmt.Fprintf(writer, "\n%d nodes are running. Ctrl-C stops them and keeps the data.\n", len(result.ProcessIDs))
}
