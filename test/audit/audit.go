// Package audit checks genpin's promises from outside: it records what clients send and receive while nodes fail,
// and checks the record against its own model. The model shares no code with the servers, the client or genpin-bench.
// docs/guarantees.md lists the promises.
package audit

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/injector"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/security"
	"github.com/bilmora/genpin/test/audit/checker"
	"github.com/bilmora/genpin/test/audit/history"
	"github.com/bilmora/genpin/test/audit/recorder"
	"github.com/bilmora/genpin/test/audit/schedule"
)

// HistoryFileName is the name of the history file in Options.Directory.
const HistoryFileName = "history.gob.gz"

// backupDirectoryName is the default backup location, within data_directory.
const backupDirectoryName = "_backups"

// Options configures a recording.
type Options struct {
	// Directory receives the history file and, for a local cluster, its data and logs.
	Directory string
	// Seed selects the workload, the faults and the metric: cosine if it is odd.
	Seed     uint64
	Duration time.Duration
	// RecoveryTimeout bounds each wait for the cluster while no fault is in force.
	RecoveryTimeout time.Duration
	// Workload needs no Header and no endpoints.
	Workload recorder.Options
}

// LocalOptions describes a cluster that the audit starts and injects faults into.
type LocalOptions struct {
	// Platform defaults to supervisor.System. Another one excludes PreviousBinary and Restores.
	Platform supervisor.Platform
	// Configure, if set, changes the cluster file last.
	Configure func(*cluster.Config)
	Binary    string
	// PreviousBinary, if set, starts the cluster, which is upgraded under load. It needs one shard on each host.
	PreviousBinary string
	// Shape needs no ReplicaCount, which is 2.
	Shape   cluster.Shape
	UsesTLS bool
	Engine  cluster.Engine
	// HistoryBudget replaces each store's default unless it is 0.
	HistoryBudget cluster.ByteSize
	// IsInitialLoad starts the cluster closed; the clients open it under load.
	IsInitialLoad bool
	// LeaseTTL scales the grant window, the margin and the checkpoint interval too. A short one makes cleanup,
	// backups and trimming frequent.
	LeaseTTL      time.Duration
	FaultInterval time.Duration
	// LostMemberFraction, WrongDisksFraction and PlatformFaults are as in schedule.Options.
	LostMemberFraction float64
	WrongDisksFraction float64
	PlatformFaults     []schedule.PlatformFault
	// Restores also checks a cluster that is restored from the backup location as it was at an outage under load.
	// It excludes PreviousBinary.
	Restores bool
	// SingleFaultCount is the number of faults after the load, each of one node, during which no read may fail.
	SingleFaultCount int
}

// ExternalOptions describes an empty cluster that is running already.
type ExternalOptions struct {
	Config *cluster.Config
	// MaxMoveInterval is the longest time between two requests to move shards.
	MaxMoveInterval time.Duration
	// ScanDuration is the time for which the final scan is repeated, so that each host can be stopped in turn.
	ScanDuration time.Duration
}

// RecordExternal records a cluster whose faults come from outside. They must end within options.RecoveryTimeout
// after options.Duration.
func RecordExternal(ctx context.Context, external ExternalOptions, options Options) error {
	dialer, err := node.NewDialer(external.Config)
	if err != nil {
		return err
	}
	defer dialer.Close()
	return recordHistory(node.SystemNetwork{}, external.Config, options, func(writer *history.Writer, clients *recorder.Recorder) error {
		operator := schedule.Operator{Config: external.Config, Dialer: dialer, Writer: writer}
		moveShards := func(load context.Context) error {
			operator.RunMoves(load, rand.New(rand.NewPCG(options.Seed, 0)), external.MaxMoveInterval)
			return nil
		}
		if err := runLoad(ctx, options, clients, moveShards); err != nil {
			return err
		}
		if err := runWithTimeout(ctx, options.RecoveryTimeout, operator.WaitForPlacement); err != nil {
			return err
		}
		for deadline := time.Now().Add(external.ScanDuration); ; {
			slog.Info("scanning every key")
			if err := runWithTimeout(ctx, options.RecoveryTimeout, clients.ScanKeys); err != nil || time.Now().After(deadline) {
				return err
			}
		}
	})
}

// RecordScenario records an empty cluster that is running, until injectFaults returns, and then scans every key.
func RecordScenario(ctx context.Context, nodes *supervisor.Supervisor, options Options, injectFaults func(load context.Context) error) error {
	return recordHistory(nodes.Platform, nodes.Config, options, func(_ *history.Writer, clients *recorder.Recorder) error {
		if err := runLoad(ctx, options, clients, injectFaults); err != nil {
			return err
		}
		return runWithTimeout(ctx, options.RecoveryTimeout, clients.ScanKeys)
	})
}

// SetLeaseTTL sets lease_ttl, and scales the grant window, the margin and the checkpoint interval with it.
func SetLeaseTTL(config *cluster.Config, leaseTTL time.Duration) {
	config.LeaseTTL = leaseTTL
	config.GrantWindow = leaseTTL / 6
	config.Margin = leaseTTL / 12
	config.Checkpoint.Interval = leaseTTL / 2
}

// RecordLocal starts a cluster, records it under faults, and stops it.
func RecordLocal(ctx context.Context, local LocalOptions, options Options) error {
	local.Shape.ReplicaCount = 2
	platform := cmp.Or[supervisor.Platform](local.Platform, supervisor.System{})
	config, err := platform.NewConfig(local.Shape, filepath.Join(options.Directory, "data"))
	if err != nil {
		return err
	}
	defer config.ReleasePorts()
	config.FaultInjection, config.InitialLoad = true, local.IsInitialLoad
	SetLeaseTTL(config, local.LeaseTTL)
	for _, kind := range cluster.StoreKinds {
		store := config.GetStore(kind)
		store.Engine, store.HistoryBudget = local.Engine, cmp.Or(local.HistoryBudget, store.HistoryBudget)
	}
	if local.UsesTLS {
		config.Security = cluster.Security{TLSDirectory: filepath.Join(options.Directory, "tls"), TokenFile: filepath.Join(options.Directory, "tokens.yaml")}
		if err := security.Generate(config, nil); err != nil {
			return err
		}
	}
	if local.Configure != nil {
		local.Configure(config)
	}
	var upgrade *schedule.Upgrade
	if local.PreviousBinary != "" {
		if upgrade, err = schedule.NewUpgrade(config, filepath.Join(options.Directory, "bin"), local.PreviousBinary, local.Binary); err != nil {
			return err
		}
		local.Binary = upgrade.Launcher
		options.Workload.Upgraded = upgrade.Done
	}
	return recordHistory(platform, config, options, func(writer *history.Writer, clients *recorder.Recorder) (err error) {
		scheduleOptions := schedule.Options{
			Seed: options.Seed, Interval: local.FaultInterval, RecoveryTimeout: options.RecoveryTimeout, Upgrade: upgrade,
			LostMemberFraction: local.LostMemberFraction, WrongDisksFraction: local.WrongDisksFraction,
			PlatformFaults: local.PlatformFaults,
		}
		restoredDirectory := filepath.Join(options.Directory, "restored", "data")
		if local.Restores {
			scheduleOptions.CopyBackupsAfter = options.Duration * 3 / 4
			scheduleOptions.CopyBackups = func() error {
				return os.CopyFS(filepath.Join(restoredDirectory, backupDirectoryName), os.DirFS(filepath.Join(config.DataDirectory, backupDirectoryName)))
			}
		}
		nodes, err := supervisor.New(config, supervisor.Options{Platform: platform, Binary: local.Binary, Directory: options.Directory})
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, nodes.Close()) }()
		if err := nodes.StartAll(); err != nil {
			return err
		}
		faultInjector := injector.New(injector.Options{
			Config: config, Dialer: nodes.Dialer, Supervisor: nodes, Timeout: options.RecoveryTimeout,
			OnUnexpectedExit: func(err error) {
				writer.Write(history.Record{Failure: fmt.Sprintf("at %v: %v", writer.GetTime(), err)})
			},
		})
		untilClose, stopMonitoring := context.WithCancel(ctx)
		defer stopMonitoring()
		go faultInjector.MonitorExits(untilClose)
		faults := schedule.New(scheduleOptions, schedule.Operator{Config: config, Dialer: nodes.Dialer, Writer: writer}, faultInjector)
		if err := runLoad(ctx, options, clients, func(load context.Context) error { return faults.Run(ctx, load) }); err != nil {
			return err
		}
		if err := runWithTimeout(ctx, options.RecoveryTimeout, faults.WaitForPlacement); err != nil {
			return err
		}
		if err := clients.RunProbes(ctx, func() error { return faults.RunSingleFaults(ctx, local.SingleFaultCount) }); err != nil {
			return err
		}
		hostCount := max(len(config.Stores.Feature.Replicas), len(config.Stores.Graph.Replicas), len(config.Stores.Document.Replicas))
		for hostIndex := range hostCount {
			if err := runWithTimeout(ctx, options.RecoveryTimeout, func(ctx context.Context) error { return scanWithoutHost(ctx, nodes, faultInjector, clients, hostIndex) }); err != nil {
				return fmt.Errorf("without host %d of each store: %w", hostIndex, err)
			}
		}
		if !local.Restores {
			return nil
		}
		stopMonitoring()
		return errors.Join(nodes.Close(), runWithTimeout(ctx, options.RecoveryTimeout, func(ctx context.Context) error {
			return recordRestore(ctx, local, restoredDirectory, config.ClusterID, clients, writer)
		}))
	})
}

// scanWithoutHost reads every key while one host of each store is stopped. Each shard has two replicas, so wherever
// they have moved, each is the only one in the scan without the other's host.
func scanWithoutHost(ctx context.Context, nodes *supervisor.Supervisor, faults *injector.Injector, clients *recorder.Recorder,
	hostIndex int,
) error {
	for _, spec := range nodes.Config.ListNodes() {
		if err := faults.Start(spec.Name); err != nil {
			return err
		}
	}
	if err := nodes.WaitUntilServing(ctx); err != nil {
		return err
	}
	for _, kind := range cluster.StoreKinds {
		if hosts := nodes.Config.GetStore(kind).Replicas; hostIndex < len(hosts) {
			if err := faults.Kill(hosts[hostIndex].Name); err != nil {
				return err
			}
		}
	}
	return clients.ScanKeys(ctx)
}

// LoadCredentials returns the TLS configuration and the administrator's token of a cluster with a security section.
func LoadCredentials(settings cluster.Security) (*tls.Config, string, error) {
	authorities, err := security.LoadAuthorities(security.GetAuthorityPath(settings.TLSDirectory))
	if err != nil {
		return nil, "", err
	}
	tokens, err := security.LoadTokens(settings.TokenFile)
	if err != nil {
		return nil, "", err
	}
	index := slices.IndexFunc(tokens, func(token security.Token) bool { return token.Name == "administrator" })
	if index < 0 {
		return nil, "", fmt.Errorf("token_file %s has no token named administrator", settings.TokenFile)
	}
	return &tls.Config{RootCAs: authorities}, tokens[index].Secret, nil
}

// recordHistory creates the history file and calls record, whose failure becomes part of the history.
func recordHistory(network node.Network, config *cluster.Config, options Options, record func(*history.Writer, *recorder.Recorder) error) error {
	workload := options.Workload
	workload.Dial = network.Dial
	workload.Header = history.Header{Seed: options.Seed, Metric: genpinv1.Metric_METRIC_INNER_PRODUCT, LeaseTTL: config.LeaseTTL, IsInitialLoad: config.InitialLoad}
	if options.Seed%2 == 1 {
		workload.Header.Metric = genpinv1.Metric_METRIC_COSINE
	}
	workload.Gateways, workload.OutboxNodes = listEndpoints(config.Gateways), listEndpoints(config.ListOutboxNodes())
	if config.Security.TLSDirectory != "" {
		workload.CAFile = security.GetAuthorityPath(config.Security.TLSDirectory)
		var err error
		if workload.TLS, workload.Token, err = LoadCredentials(config.Security); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return err
	}
	writer, err := history.Create(filepath.Join(options.Directory, HistoryFileName), workload.Header)
	if err != nil {
		return err
	}
	clients, err := recorder.New(workload, writer)
	if err != nil {
		return errors.Join(err, writer.Close())
	}
	defer clients.Close()
	if err := record(writer, clients); err != nil {
		writer.Write(history.Record{Failure: err.Error()})
	} else {
		writer.Write(history.Record{IsComplete: true})
	}
	return writer.Close()
}

// runLoad runs the clients beside injectFaults, which must return soon after its context has ended.
func runLoad(ctx context.Context, options Options, clients *recorder.Recorder, injectFaults func(load context.Context) error) error {
	if err := runWithTimeout(ctx, options.RecoveryTimeout, clients.CreateSchema); err != nil {
		return err
	}
	load, stopLoad := context.WithTimeout(ctx, options.Duration)
	defer stopLoad()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error)
	go func() { done <- clients.Run(ctx, load) }()
	err := injectFaults(load)
	stopLoad()
	defer time.AfterFunc(options.RecoveryTimeout, cancel).Stop()
	return errors.Join(err, <-done)
}

func runWithTimeout(ctx context.Context, timeout time.Duration, run func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return run(ctx)
}

func listEndpoints(nodes []*cluster.Node) []recorder.Endpoint {
	var endpoints []recorder.Endpoint
	for _, node := range nodes {
		endpoints = append(endpoints, recorder.Endpoint{Name: node.Name, Address: node.Address, HTTPAddress: node.HTTPAddress})
	}
	return endpoints
}

// CheckFile checks a history file.
func CheckFile(path string) (*checker.Report, error) {
	recorded, err := history.Load(path)
	if err != nil {
		return nil, err
	}
	return checker.Check(recorded)
}
