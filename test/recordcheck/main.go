// Command recordcheck records clients while a cluster of processes is rolled back, restarted and cut off, and checks
// the record. It covers what test/audit does not: discarded generations, the location's marker, invalid items, the
// schema of a generation, sources that write only some data, member changes, sites, approximate and keyword
// searches, replacements of a group, and named snapshots. scripts/check-records runs both.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/injector"
	"github.com/bilmora/genpin/test/audit"
	"github.com/bilmora/genpin/test/audit/history"
)

const (
	leaseTTL        = 30 * time.Second
	maxSourceLag    = 1500 * time.Millisecond
	recoveryTimeout = time.Minute
)

type options struct {
	binary, directory, engine string
	scheduleName              string
	hasSearches               bool
	seed                      uint64
	setCount                  int
	duration                  time.Duration
}

func main() {
	var o options
	flag.StringVar(
		&o.binary,
		"binary",
		"",
		"the genpin executable; without it, the record in -directory is only checked",
	)
	flag.StringVar(&o.directory, "directory", "recordcheck-output", "receives the record, the data and the logs")
	flag.StringVar(&o.engine, "engine", string(cluster.EngineMemory), "memory or disk")
	flag.StringVar(&o.scheduleName, "schedule", rollbackSchedule, "rollbacks, members, sites or replacements")
	flag.BoolVar(&o.hasSearches, "searches", false, "adds a corpus with approximate and keyword searches")
	flag.Uint64Var(&o.seed, "seed", 1, "selects the workload and the faults")
	flag.IntVar(&o.setCount, "outbox-set-count", 1, "number of outbox sets")
	flag.DurationVar(&o.duration, "duration", 3*time.Minute, "time after which no further episode of faults begins")
	flag.Parse()
	path := filepath.Join(o.directory, audit.HistoryFileName)
	if o.binary != "" {
		if err := recordCluster(o, path); err != nil {
			log.Fatal(err)
		}
	}
	recorded, err := history.Load(path)
	if err != nil {
		log.Fatal(err)
	}
	if checkWithCorruptions(recorded).printTable(os.Stdout) > 0 {
		os.Exit(1)
	}
}

// recordCluster starts a cluster and writes its record to path. A failure of the cluster becomes part of the record.
func recordCluster(o options, path string) (err error) {
	shape := cluster.Shape{
		OutboxSetCount: o.setCount, OutboxNodeCount: 3, PartitionCount: 4, CoordinatorCount: 3, GatewayCount: 2,
		FeatureShardCount: 3, GraphShardCount: 3, DocumentShardCount: 3, ReplicaCount: 2,
		FeatureShardsPerHost: 3, GraphShardsPerHost: 3, DocumentShardsPerHost: 3,
	}
	if o.scheduleName == siteSchedule {
		shape.SiteCount = siteCount
		shape.GatewayCount = siteCount
		shape.ReplicaCount = siteCount
	}
	config, err := supervisor.System{}.NewConfig(shape, filepath.Join(o.directory, "data"))
	if err != nil {
		return err
	}
	defer config.ReleasePorts()
	config.FaultInjection = true
	if shape.SiteCount > 0 {
		config.EmulatedLinks = listEmulatedLinks()
	}
	audit.SetLeaseTTL(config, leaseTTL)
	config.Checkpoint.Interval = 4 * time.Second
	for _, kind := range cluster.StoreKinds {
		config.GetStore(kind).Engine = cluster.Engine(o.engine)
	}
	nodes, err := supervisor.New(config, supervisor.Options{Binary: o.binary, Directory: o.directory})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, nodes.Close()) }()
	writer, err := history.Create(path, history.Header{Seed: o.seed, LeaseTTL: leaseTTL})
	if err != nil {
		return err
	}
	recordFailure := func(err error) {
		writer.Write(history.Record{Failure: fmt.Sprintf("at %v: %v", writer.GetTime(), err)})
	}
	faults := injector.New(injector.Options{
		Config:           config,
		Dialer:           nodes.Dialer,
		Supervisor:       nodes,
		Timeout:          recoveryTimeout,
		OnUnexpectedExit: recordFailure,
	})
	if err := runWorkload(context.Background(), o, nodes, faults, writer); err != nil {
		recordFailure(err)
	} else {
		writer.Write(history.Record{IsComplete: true})
	}
	return writer.Close()
}

func runWorkload(ctx context.Context, o options, nodes *supervisor.Supervisor, faults *injector.Injector,
	writer *history.Writer,
) error {
	if err := nodes.StartAll(); err != nil {
		return err
	}
	clients, err := newClients(nodes.Config, writer, o.seed)
	if err != nil {
		return err
	}
	defer clients.close()
	if err := clients.createSchema(ctx); err != nil {
		return err
	}
	if o.hasSearches {
		if err := clients.enableIndexes(ctx); err != nil {
			return err
		}
	}
	stopClients := clients.start(ctx, o)
	err = newSchedule(o, nodes, faults, clients).run(ctx)
	stopClients()
	if err != nil {
		return err
	}
	return errors.Join(clients.scanMarkers(ctx), clients.recordSchema(ctx))
}
