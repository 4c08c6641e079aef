// Command recordcheck records clients while a cluster of processes is rolled back, restarted and cut off, and checks
// the record. It covers what test/audit does not: discarded generations, the location's marker, invalid items, the
// schema of a generation, sources that write only some data, member changes, sites, approximate and keyword
// searches, replacements of a group, named snapshots, loads, Kafka capture, exports, replays, erased files and token
// limits. scripts/check-records runs both.
package main

import (
	"context"
	"errors"
	"flag"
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
	seed                      uint64
	setCount                  int
	duration                  time.Duration
	// These add workloads.
	hasSearches, hasReplacements, hasImports, hasExports, hasReplays, hasErasures, hasTokens bool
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
	flag.StringVar(&o.scheduleName, "schedule", rollbackSchedule, "rollbacks, members, sites or splits")
	flag.BoolVar(&o.hasSearches, "searches", false, "adds a corpus with approximate and keyword searches")
	flag.BoolVar(&o.hasReplacements, "replacements", false, "adds replacements of a group, and named snapshots")
	flag.BoolVar(&o.hasImports, "imports", false, "adds genpin load --replace and genpin capture kafka")
	flag.BoolVar(&o.hasExports, "exports", false, "adds genpin export")
	flag.BoolVar(&o.hasReplays, "replays", false, "restores some generations at the end, and replays their logged reads")
	flag.BoolVar(&o.hasErasures, "erasures", false, "erases entities, and searches all files for them")
	flag.BoolVar(&o.hasTokens, "tokens", false, "uses TLS, and adds the calls of a limited token")
	flag.Uint64Var(&o.seed, "seed", 1, "selects the workload and the faults")
	flag.IntVar(&o.setCount, "outbox-set-count", 1, "number of outbox sets")
	flag.DurationVar(&o.duration, "duration", 3*time.Minute, "time after which no further episode of faults begins")
	flag.Parse()
	if o.scheduleName == rollbackSchedule && (o.hasReplacements || o.hasImports || o.hasReplays || o.hasErasures) {
		log.Fatal("-schedule rollbacks excludes -replacements, -imports, -replays and -erasures, whose models have one history")
	}
	if o.hasErasures && (o.hasReplacements || o.hasExports || o.hasReplays) {
		log.Fatal("-erasures excludes -replacements, -exports and -replays, which keep generations beyond its deadline")
	}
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

func newShape(setCount int) cluster.Shape {
	return cluster.Shape{
		OutboxSetCount: setCount, OutboxNodeCount: 3, PartitionCount: 4, CoordinatorCount: 3, GatewayCount: 2,
		FeatureShardCount: 3, GraphShardCount: 3, DocumentShardCount: 3, ReplicaCount: 2,
		FeatureShardsPerHost: 3, GraphShardsPerHost: 3, DocumentShardsPerHost: 3,
	}
}

// recordCluster starts a cluster and writes its record to path. A failure of the cluster becomes part of the record.
func recordCluster(o options, path string) (err error) {
	shape := newShape(o.setCount)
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
	if o.hasErasures {
		audit.SetLeaseTTL(config, erasureLeaseTTL)
		config.ErasureDeadline = erasureDeadline
	}
	config.Checkpoint.Interval = 4 * time.Second
	if o.hasReplays {
		config.ArchiveRetention = time.Hour
		config.ReadLogDirectory = filepath.Join(o.directory, "reads")
	}
	var credentials credentialSet
	if o.hasTokens {
		if credentials, err = enableSecurity(config, o.directory); err != nil {
			return err
		}
	}
	for _, kind := range cluster.StoreKinds {
		config.GetStore(kind).Engine = cluster.Engine(o.engine)
	}
	nodes, err := supervisor.New(config, supervisor.Options{Binary: o.binary, Directory: o.directory})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, nodes.Close()) }()
	writer, err := history.Create(path, history.Header{Seed: o.seed, LeaseTTL: config.LeaseTTL})
	if err != nil {
		return err
	}
	clients := &clients{options: o, credentialSet: credentials, writer: writer, configPath: nodes.GetConfigPath()}
	faults := injector.New(injector.Options{
		Config:           config,
		Dialer:           nodes.Dialer,
		Supervisor:       nodes,
		Timeout:          recoveryTimeout,
		OnUnexpectedExit: clients.recordFailure,
	})
	if err := runWorkload(context.Background(), o, nodes, faults, clients); err != nil {
		clients.recordFailure(err)
	} else {
		writer.Write(history.Record{IsComplete: true})
	}
	return writer.Close()
}

func runWorkload(ctx context.Context, o options, nodes *supervisor.Supervisor, faults *injector.Injector,
	clients *clients,
) error {
	if err := nodes.StartAll(); err != nil {
		return err
	}
	if err := clients.connect(nodes.Config); err != nil {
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
	stopClients := clients.start(ctx)
	err := newSchedule(o, nodes, faults, clients).run(ctx)
	stopClients()
	if err != nil {
		return err
	}
	if err := errors.Join(clients.scanMarkers(ctx), clients.recordSchema(ctx)); err != nil || !o.hasReplays {
		return err
	}
	return replayLoggedReads(ctx, o, nodes.Config, clients.writer)
}
