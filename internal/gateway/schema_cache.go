package gateway

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/gateway/selection"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/termlist"
)

const (
	schemaFetchTimeout = 2 * time.Second
	// schemaHedgeDelay is how long a replica may take before the next one is asked as well.
	schemaHedgeDelay = 20 * time.Millisecond
)

// schemaCache holds the newest schema that the gateway has seen. It learns it from the stores, so that reads
// do not depend on the outbox.
type schemaCache struct {
	node    *node.Node
	history *selection.History
	index   atomic.Pointer[schema.Index]
	routes  atomic.Pointer[genpinv1.RouteTable]
	// publication is the newest one that has terms.
	publication atomic.Pointer[genpinv1.Publication]
	// covered is a generation whose schema the cached one includes.
	covered atomic.Uint64
	// fetchPermit admits one fetch at a time; its result usually covers the callers that waited too.
	fetchPermit chan struct{}
	mutex       sync.Mutex
}

func newSchemaCache(n *node.Node, history *selection.History) *schemaCache {
	c := &schemaCache{node: n, history: history, fetchPermit: make(chan struct{}, 1)}
	c.index.Store(schema.NewIndex(nil))
	return c
}

// GetCached implements read.SchemaSource.
func (c *schemaCache) GetCached() *schema.Index { return c.index.Load() }

// Cover implements read.SchemaSource. For generation 0 it always asks a store.
func (c *schemaCache) Cover(ctx context.Context, generation, term uint64) (*schema.Index, *apierror.Error) {
	isCovered := func() bool { return generation != 0 && c.covered.Load() >= generation }
	if isCovered() {
		return c.GetCached(), nil
	}
	ctx, cancel := context.WithTimeout(ctx, schemaFetchTimeout)
	defer cancel()
	var err error
	select {
	case c.fetchPermit <- struct{}{}:
		if !isCovered() {
			terms := slices.Concat(c.publication.Load().GetTerms(), termlist.NewRange(term, generation, generation))
			err = c.fetchFromAnyReplica(ctx, &genpinv1.GetSchemaRequest{Generation: generation, Terms: terms})
		}
		<-c.fetchPermit
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return nil, apierror.New(apierror.StoreUnavailable, "no store replica returned the schema of generation %d: %v", generation, err)
	}
	return c.GetCached(), nil
}

// addSchema adopts a schema that covers generation, unless the cached one is newer.
func (c *schemaCache) addSchema(fetched *genpinv1.Schema, generation uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if fetched.Version > c.GetCached().Schema.Version {
		c.index.Store(schema.NewIndex(fetched))
	}
	c.covered.Store(max(c.covered.Load(), generation))
}

// applyUpdate records the routes and the terms of update.
func (c *schemaCache) applyUpdate(update *genpinv1.PublicationUpdate) {
	if update.Routes != nil {
		c.routes.Store(update.Routes)
	}
	publication := update.Publication
	if len(publication.GetTerms()) > 0 && publication.PublishedGeneration >= c.publication.Load().GetPublishedGeneration() {
		c.publication.Store(publication)
	}
}

// listReplicas returns the listed replicas in random order, then those of the cluster file.
func (c *schemaCache) listReplicas() []*genpinv1.ReplicaRoute {
	routes := slices.Clone(c.routes.Load().GetReplicas())
	rand.Shuffle(len(routes), func(i, j int) { routes[i], routes[j] = routes[j], routes[i] })
	for _, kind := range cluster.StoreKinds {
		for _, spec := range c.node.Config.GetStore(kind).Replicas {
			routes = append(routes, &genpinv1.ReplicaRoute{Node: spec.Name, Address: spec.Address})
		}
	}
	return routes
}

func (c *schemaCache) fetchFromAnyReplica(ctx context.Context, request *genpinv1.GetSchemaRequest) error {
	routes := c.listReplicas()
	results := make(chan error, len(routes))
	var err error
	for startedCount, failedCount := 0, 0; failedCount < len(routes); {
		var hedge <-chan time.Time
		if startedCount < len(routes) {
			route := routes[startedCount]
			go func() { results <- c.fetchFromReplica(ctx, route, request) }()
			startedCount, hedge = startedCount+1, time.After(schemaHedgeDelay)
		}
		select {
		case err = <-results:
			if err == nil {
				return nil
			}
			failedCount++
		case <-hedge:
		}
	}
	return err
}

// fetchFromReplica reads the replica's schema between two reads of its durable generation, and so knows a generation
// that the schema covers. Both reads use one stream: without the second, a replica that restarted from an old disk
// could supply the schema.
func (c *schemaCache) fetchFromReplica(ctx context.Context, route *genpinv1.ReplicaRoute, request *genpinv1.GetSchemaRequest) error {
	connection, err := c.node.DialNode(route.Node, route.Address)
	if err != nil {
		return err
	}
	store := genpinv1.NewStoreServiceClient(connection)
	stream, err := store.Read(ctx)
	if err != nil {
		return err
	}
	readDurableGeneration := func() (uint64, error) {
		_ = stream.Send(&genpinv1.StoreReadRequest{}) // Recv reports a failure
		header, err := stream.Recv()
		if err != nil {
			return 0, err
		}
		if err := c.history.CheckReplica(header.HistoryId); err != nil {
			return 0, fmt.Errorf("replica %s: %w", route.Node, err)
		}
		if header.DurableGeneration < request.Generation {
			return 0, fmt.Errorf("replica %s is at generation %d", route.Node, header.DurableGeneration)
		}
		return header.DurableGeneration, nil
	}
	before, err := readDurableGeneration()
	if err != nil {
		return err
	}
	fetched, err := store.GetSchema(ctx, request)
	if err != nil {
		return err
	}
	after, err := readDurableGeneration()
	if err == nil {
		c.addSchema(fetched, min(before, after))
	}
	return err
}
