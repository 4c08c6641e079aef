// Package gateway is the role that serves reads: it pins a generation, fans out to the stores and merges their answers.
//
// A gateway keeps nothing on disk. This package holds its I/O: the public services and the connections to other
// nodes. Package executor runs the reads, with the state machines of packages selection and walk.
package gateway

import (
	"context"
	"errors"
	"math"

	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/gateway/executor"
	"github.com/bilmora/genpin/internal/gateway/statuspage"
	"github.com/bilmora/genpin/internal/node"
)

// Run runs a gateway until ctx ends. It reports that it is serving once it has found the coordinator leader.
func Run(ctx context.Context, n *node.Node) error {
	tuning := executor.DefaultTuning
	if cluster.IsLoopback(n.Config.Coordinators[0].Address) {
		// On one machine a long round trip means a lack of CPU, which extra work would make worse.
		tuning.RemoteLatency = math.MaxInt64
	}
	return run(ctx, n, tuning)
}

func run(ctx context.Context, n *node.Node, tuning executor.Tuning) error {
	tracer, err := newTracer(ctx, n)
	if err != nil {
		return err
	}
	defer tracer.close()
	group, ctx := errgroup.WithContext(ctx)
	schemas := newSchemaCache(n)
	watcher := newPublicationWatcher(n)
	reads := &readService{config: n.Config, schemas: schemas, tracer: tracer, generations: newGenerationFeed()}
	reads.executor = executor.New(executor.Options{
		Config: n.Config, Schemas: schemas, Metrics: n.Metrics, Tuning: tuning,
		Connect: func(name, address, method string, receive func([]byte, error)) executor.Link {
			return newLink(ctx, n.Dialer, name, address, method, receive)
		},
		OnLeader:      watcher.setLeader,
		OnPublication: reads.generations.publish,
	})
	admin := &adminService{node: n, schemas: schemas}
	genpinv1.RegisterReadServiceServer(n.GRPC, reads)
	genpinv1.RegisterAdminServiceServer(n.GRPC, admin)
	if err := errors.Join(
		genpinv1.RegisterReadServiceHandlerServer(ctx, n.JSON, reads),
		genpinv1.RegisterAdminServiceHandlerServer(ctx, n.JSON, admin),
	); err != nil {
		return err
	}
	n.HTTP.Handle("POST /v1/context", forwardTraceparent(n.JSON))
	statuspage.Register(n.HTTP)
	group.Go(func() error { return reads.executor.Run(ctx) })
	group.Go(func() error {
		watcher.run(ctx, func(update *genpinv1.PublicationUpdate) {
			schemas.setRoutes(update.Routes)
			reads.executor.ApplyUpdate(update)
			n.SetServing(ctx.Err() == nil)
		})
		return nil
	})
	group.Go(func() error { return n.Serve(ctx) })
	return group.Wait()
}
