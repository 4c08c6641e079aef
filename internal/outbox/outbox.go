package outbox

import (
	"context"
	"sync"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/backfill"
	"github.com/bilmora/genpin/internal/outbox/feed"
	"github.com/bilmora/genpin/internal/outbox/ingest"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/token"
)

// options are the settings that only tests change.
type options struct {
	streamIdleTimeout   time.Duration
	stagingIdleTimeout  time.Duration
	backfillIdleTimeout time.Duration
	// snapshotEntries and segmentBytes are 0 for their defaults.
	snapshotEntries int
	segmentBytes    int
	// tailCutCount and sliceCacheBytes bound the cuts and the mutations that stay in memory.
	tailCutCount    int
	sliceCacheBytes int
	// extraRetainedCuts are kept below the trim generation, for the receipts of late retries.
	extraRetainedCuts uint64
}

var defaultOptions = options{
	streamIdleTimeout: limits.StreamIdleTimeout, stagingIdleTimeout: limits.StagingIdleTimeout, backfillIdleTimeout: limits.BackfillIdleTimeout,
	tailCutCount: 8192, sliceCacheBytes: 64 << 20, extraRetainedCuts: 65536,
}

// environment is what the constructors of a node's components take their dependencies from. No component retains it.
type environment struct {
	node    *node.Node
	options options
	tokens  token.Codec
	layout  *entry.Layout
	metrics *metrics
	// ctx ends when the node stops; fail stops it with an error.
	ctx    context.Context
	fail   context.CancelCauseFunc
	router *router.Router
}

// appendServer implements AppendService with one component for each group of methods.
type appendServer struct {
	unimplementedAppendServer
	*appendService
	*streamService
	*backfill.Service
	*listingService
}

// unimplementedAppendServer puts the generated methods one level below those of the components.
type unimplementedAppendServer struct {
	genpinv1.UnimplementedAppendServiceServer
}

// Run runs an outbox node until ctx ends.
func Run(ctx context.Context, n *node.Node) error { return runWithOptions(ctx, n, defaultOptions) }

func runWithOptions(parent context.Context, n *node.Node, options options) error {
	ctx, fail := context.WithCancelCause(parent)
	defer fail(nil)
	metrics := newMetrics(n.Metrics)
	tasks, err := createComponents(&environment{
		node: n, options: options, tokens: token.NewCodec(n.Config.ClusterID), layout: entry.NewLayout(n.Config),
		metrics: metrics, router: router.New(n, metrics.forwardedRequests), ctx: ctx, fail: fail,
	})
	if err != nil {
		return err
	}
	var running sync.WaitGroup
	for _, task := range tasks {
		running.Go(func() {
			if err := task(ctx); err != nil {
				fail(err)
			}
		})
	}
	running.Wait()
	if parent.Err() != nil {
		return nil
	}
	return context.Cause(ctx)
}

// createComponents registers the node's services and metrics, and returns the tasks that run until it stops.
func createComponents(env *environment) ([]func(context.Context) error, error) {
	n := env.node
	groups, err := newGroups(env)
	if err != nil {
		return nil, err
	}
	disk := &diskMonitor{node: n, host: groups.host}
	_ = disk.readUsage() // The logs must not open before the level is known. disk.run reports an error.
	sets := newSetMonitor(env)
	admission := &admission{nodeName: n.Name, cuts: groups.cuts, disk: disk, sets: sets, budget: ingest.NewBudget()}
	admission.missingCapabilities = n.Config.Stores.Document.MissingCapabilities
	admission.storeWithoutErasure = n.Config.FindStoreWithoutErasure()
	health := &healthMonitor{
		node: env.node, router: env.router,
		groups: groups, disk: disk,
	}
	setArchive := newArchive(env, groups)
	health.feed = feed.New(&feed.Config{
		NodeName: n.Name, Logger: n.Logger, Layout: env.layout, Cuts: groups.cuts, Partitions: groups.listFeedPartitions(),
		SendsControl: groups.sequencer != nil, CacheBytes: env.options.sliceCacheBytes, CacheMisses: env.metrics.cacheMisses,
		IsCurrent: health.isCurrent, IsLeaderWithFollowers: groups.isLeaderWithFollowers, Archive: setArchive,
	})
	streams := &streamService{groups: groups, sets: sets}
	backfills := backfill.NewService(backfill.Config{
		Cuts: groups.cuts, SequencerRoute: groups.sequencerRoute, BulkRoute: groups.getBulkRoute(),
		BulkIndex: n.Config.Outbox.GetBulkPartition(), Sequencer: groups.sequencer, Bulk: bulkPartition{groups.bulk},
		Admission: bulkAdmission{admission, groups.bulk}, Budget: admission.budget, GetStream: streams.GetStream,
		ReadLog: logReader{n, env.layout, health.feed}.readLog, SetCount: len(n.Config.Outbox.Sets),
		RecordProposal: func(encoder *ingest.Encoder) { env.metrics.recordProposal(true, encoder) },
		Layout:         env.layout, Tokens: env.tokens, Faults: n.Faults, IdleTimeout: env.options.backfillIdleTimeout,
	})
	appends := appendServer{
		appendService: newAppendService(env, groups, admission),
		streamService: streams,
		Service:       backfills,
		listingService: &listingService{
			node: env.node, layout: env.layout,
			cuts: groups.cuts,
		},
	}
	maintenance := &maintenance{
		node: env.node, options: env.options,
		groups: groups, backfills: backfills, archive: setArchive, sets: sets,
	}
	archiver := newArchiver(env, groups, health.feed, setArchive)

	registerGauges(n.Metrics, groups, health.feed, admission, setArchive)
	guardedAppends := grantChecker{server: appends, cuts: groups.cuts}
	n.GRPC.RegisterService(ingest.NewServiceDescription(), guardedAppends)
	n.DecodeRequest = ingest.DecodeRequest
	n.RegisterEndpoints()
	genpinv1.RegisterSubscriptionServiceServer(n.GRPC, health.feed)
	control := &controlService{
		node: env.node, tokens: env.tokens,
		groups: groups, backfills: backfills, disk: disk, sets: sets, archive: setArchive, archiver: archiver,
		erasure: newErasureHolder(maintenance, health.feed),
	}
	genpinv1.RegisterOutboxServiceServer(n.GRPC, control)
	genpinv1.RegisterIndexLogServiceServer(n.GRPC, newIndexLogService(appends.appendService))
	outboxpb.RegisterBackupLocationServiceServer(n.GRPC, archiver.NewMarkerService())
	outboxpb.RegisterEpochBarrierServiceServer(n.GRPC, groups.epochBarrier)
	outboxpb.RegisterOutboxPeerServiceServer(n.GRPC, &peerService{
		node: env.node, tailCutCount: env.options.tailCutCount,
		groups: groups, feed: health.feed,
	})
	if err := genpinv1.RegisterAppendServiceHandlerServer(env.ctx, n.JSON, guardedAppends); err != nil {
		return nil, err
	}
	tasks := []func(context.Context) error{
		groups.host.Run, groups.memberOrder.compareWithPeers, groups.assignPreferredLeaders, groups.link.run, groups.flusher.run,
		n.Serve, health.feed.Run, health.confirmPeriodically, health.sendHeartbeats,
		func(ctx context.Context) error { return maintenance.discardPinningTransactions(ctx, disk) },
		disk.run, sets.run, maintenance.trimLogs, maintenance.expireIdleState, groups.restoreStreams,
		archiver.WriteSegments, archiver.RemoveSegments, groups.monitorLogs, groups.epochBarrier.run, control.erasure.run,
	}
	for _, member := range groups.livePartitions {
		tasks = append(tasks, member.commitEpochMarkers)
	}
	if groups.sequencer != nil {
		tasks = append(tasks, groups.sequencer.run, groups.monitorLinks, groups.epochClaimer.run)
		tasks = append(tasks, newErasureScheduler(groups.sequencer, control).run)
		control.formatRaiser = newFormatRaiser(groups.sequencer)
		tasks = append(tasks, control.formatRaiser.Run)
		for _, store := range []genpinv1.Store{genpinv1.Store_STORE_FEATURE, genpinv1.Store_STORE_GRAPH} {
			tasks = append(tasks, func(ctx context.Context) error {
				return backfills.RunInternalBackfills(ctx, n.Logger, store, appends.scanShard)
			})
		}
	}
	return tasks, nil
}
