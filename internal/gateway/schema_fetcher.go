package gateway

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/coordinatorpb"
	"github.com/bilmora/genpin/internal/gateway/selection"
	"github.com/bilmora/genpin/internal/node"
)

// schemaHedgeDelay is how long a replica may take before the next one is asked as well.
const schemaHedgeDelay = 20 * time.Millisecond

// schemaFetcher asks the replicas of all stores for the schema.
type schemaFetcher struct {
	node    *node.Node
	history *selection.History
	routes  atomic.Pointer[genpinv1.RouteTable]
}

// applyUpdate records the routes of update. A shard that it does not mention, as after a failover, keeps its routes.
func (f *schemaFetcher) applyUpdate(update *genpinv1.PublicationUpdate) {
	if update.Routes != nil {
		f.routes.Store(coordinatorpb.MergeRoutes(f.routes.Load(), update.Routes))
	}
}

// listReplicas returns the routed replicas in random order, then those of the cluster file. Those at the gateway's
// site precede all others.
func (f *schemaFetcher) listReplicas() []*genpinv1.ReplicaRoute {
	routes := slices.Clone(f.routes.Load().GetReplicas())
	rand.Shuffle(len(routes), func(i, j int) { routes[i], routes[j] = routes[j], routes[i] })
	for _, kind := range cluster.StoreKinds {
		for _, spec := range f.node.Config.GetStore(kind).Replicas {
			routes = append(routes, &genpinv1.ReplicaRoute{Node: spec.Name, Address: spec.Address, Site: spec.Site})
		}
	}
	getRank := func(route *genpinv1.ReplicaRoute) int {
		if route.Site == f.node.Spec.Site {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(routes, func(a, b *genpinv1.ReplicaRoute) int { return getRank(a) - getRank(b) })
	// A host has a route for each of its shards.
	isListed := map[string]bool{}
	return slices.DeleteFunc(routes, func(route *genpinv1.ReplicaRoute) bool {
		isDuplicate := isListed[route.Address]
		isListed[route.Address] = true
		return isDuplicate
	})
}

// fetchNewest returns the newest schema of the first replica that has generation of the gateway's history.
func (f *schemaFetcher) fetchNewest(ctx context.Context, generation uint64) (*genpinv1.Schema, error) {
	request := &genpinv1.GetSchemaRequest{Generation: generation, HistoryId: f.history.GetID()}
	routes := f.listReplicas()
	type fetchResult struct {
		schema *genpinv1.Schema
		err    error
	}
	results := make(chan fetchResult, len(routes))
	var err error
	for startedCount, failedCount := 0, 0; failedCount < len(routes); {
		var hedge <-chan time.Time
		if startedCount < len(routes) {
			route := routes[startedCount]
			go func() {
				fetched, err := f.fetchFromReplica(ctx, route, request)
				results <- fetchResult{fetched, err}
			}()
			startedCount++
			hedge = time.After(schemaHedgeDelay)
		}
		select {
		case result := <-results:
			if result.err == nil {
				return result.schema, nil
			}
			// The refusal of a running replica explains more than the connection error of a stopped one.
			if apierror.GetReason(err) == "" {
				err = result.err
			}
			failedCount++
		case <-hedge:
		}
	}
	return nil, err
}

func (f *schemaFetcher) fetchFromReplica(
	ctx context.Context, route *genpinv1.ReplicaRoute, request *genpinv1.GetSchemaRequest,
) (*genpinv1.Schema, error) {
	connection, err := f.node.DialNode(route.Node, route.Address)
	if err != nil {
		return nil, err
	}
	return genpinv1.NewStoreServiceClient(connection).GetSchema(ctx, request)
}
