// Package audit checks genpin's promises from outside: it records what clients send and receive while nodes fail,
// and checks the record against its own model. It shares no code with the servers, the client or genpin-bench;
// internal/cluster only starts the processes, and internal/wait sleeps. docs/guarantees.md lists the promises.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/test/audit/checker"
	"github.com/bilmora/genpin/test/audit/history"
	"github.com/bilmora/genpin/test/audit/injector"
	"github.com/bilmora/genpin/test/audit/recorder"
)

// HistoryFileName is the name of the history file in Options.Directory.
const HistoryFileName = "history.gob.gz"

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
	Binary string
	Shape  cluster.Shape
	Engine cluster.Engine
	// HistoryBudget replaces each store's default unless it is 0.
	HistoryBudget cluster.ByteSize
	// IsInitialLoad starts the cluster closed; the clients open it under load.
	IsInitialLoad bool
	// LeaseTTL scales the grant window, the margin and the checkpoint interval too. A short one makes cleanup,
	// backups and trimming frequent.
	LeaseTTL      time.Duration
	FaultInterval time.Duration
}

// RecordExternal records an empty cluster that is running already. Faults come from outside, and must end
// within options.RecoveryTimeout after options.Duration.
func RecordExternal(ctx context.Context, config *cluster.Config, options Options) error {
	return recordHistory(config, options, func(writer *history.Writer, clients *recorder.Recorder) error {
		if err := runLoad(ctx, options, clients, func(load context.Context) error { <-load.Done(); return nil }); err != nil {
			return err
		}
		return runWithTimeout(ctx, options.RecoveryTimeout, clients.ScanKeys)
	})
}

// RecordLocal starts a cluster, records it under faults, and stops it.
func RecordLocal(ctx context.Context, local LocalOptions, options Options) error {
	config, err := cluster.NewLoopback(local.Shape, filepath.Join(options.Directory, "data"))
	if err != nil {
		return err
	}
	defer config.ReleasePorts()
	config.FaultInjection, config.InitialLoad = true, local.IsInitialLoad
	config.LeaseTTL, config.GrantWindow, config.Margin = local.LeaseTTL, local.LeaseTTL/6, local.LeaseTTL/12
	config.Checkpoint.Interval = local.LeaseTTL / 2
	for _, kind := range cluster.StoreKinds {
		store := config.GetStore(kind)
		store.Engine, store.HistoryBudget = local.Engine, cmp.Or(local.HistoryBudget, store.HistoryBudget)
	}
	return recordHistory(config, options, func(writer *history.Writer, clients *recorder.Recorder) (err error) {
		faults := &injector.Injector{Writer: writer, Options: injector.Options{
			Seed: options.Seed, Interval: local.FaultInterval, RecoveryTimeout: options.RecoveryTimeout, CopyDirectory: filepath.Join(options.Directory, "copies"),
		}}
		nodes, err := supervisor.New(config, supervisor.Options{Binary: local.Binary, Directory: options.Directory, OnExit: faults.ObserveExit})
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, nodes.Close()) }()
		faults.Supervisor = nodes
		if err := nodes.StartAll(); err != nil {
			return err
		}
		if err := runLoad(ctx, options, clients, func(load context.Context) error { return faults.Run(ctx, load) }); err != nil {
			return err
		}
		for replicaIndex := range max(local.Shape.ReplicaCount, 1) {
			if err := runWithTimeout(ctx, options.RecoveryTimeout, func(ctx context.Context) error { return scanReplicas(ctx, nodes, clients, replicaIndex) }); err != nil {
				return fmt.Errorf("replica %d of each shard: %w", replicaIndex, err)
			}
		}
		return nil
	})
}

// scanReplicas reads every key from one replica of each shard, by stopping the others.
func scanReplicas(ctx context.Context, nodes *supervisor.Supervisor, clients *recorder.Recorder, replicaIndex int) error {
	if err := errors.Join(nodes.StartAll(), nodes.WaitUntilServing(ctx)); err != nil {
		return err
	}
	for _, kind := range cluster.StoreKinds {
		for shard := range nodes.Config.GetStore(kind).ShardCount {
			for index, replica := range nodes.Config.ListReplicas(kind, shard) {
				if index == replicaIndex {
					continue
				}
				if err := nodes.Kill(replica.Name); err != nil {
					return err
				}
			}
		}
	}
	return clients.ScanKeys(ctx)
}

// recordHistory creates the history file and calls record, whose failure becomes part of the history.
func recordHistory(config *cluster.Config, options Options, record func(*history.Writer, *recorder.Recorder) error) error {
	workload := options.Workload
	workload.Header = history.Header{Seed: options.Seed, Metric: genpinv1.Metric_METRIC_INNER_PRODUCT, LeaseTTL: config.LeaseTTL, IsInitialLoad: config.InitialLoad}
	if options.Seed%2 == 1 {
		workload.Header.Metric = genpinv1.Metric_METRIC_COSINE
	}
	workload.Gateways, workload.OutboxNodes = listEndpoints(config.Gateways), listEndpoints(config.ListOutboxNodes())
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
