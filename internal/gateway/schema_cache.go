package gateway

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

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
	// maxLeaseSchemaCount bounds schemaCache.leaseSchemas.
	maxLeaseSchemaCount = 8
)

// schemaCache holds the schemas that the gateway has seen. It learns them from the stores, so that reads
// do not depend on the outbox.
//
// A replica has only its newest schema, which may be of unpublished generations. A rollback can discard those without a conflict
// of terms, so such a schema serves only the generations that were published when it was fetched.
type schemaCache struct {
	node    *node.Node
	history *selection.History
	clock   clock
	// published is the newest schema that is known to be of a published generation.
	published atomic.Pointer[schema.Index]
	fetched   atomic.Pointer[fetchedSchema]
	// extended is the newest result of ExtendSchema since the term of the published generation last changed to another than its own, or nil.
	// extendedMutex orders the updates of extended and of publication.
	extended      atomic.Pointer[extension]
	extendedMutex sync.Mutex
	// pending is the newest result of ExtendSchema in any term, or nil.
	pending atomic.Pointer[extension]
	// applied is the last result of applyExtension, whose cost is linear in the size of the schema.
	applied atomic.Pointer[appliedExtension]
	routes  atomic.Pointer[genpinv1.RouteTable]
	// publication is the newest one that has terms.
	publication atomic.Pointer[genpinv1.Publication]
	// fetchPermit admits one fetch at a time; its result usually covers the callers that waited too.
	fetchPermit chan struct{}
	// newest is the last schema that CheckNewest has fetched, or nil. newestFetchPermit admits one such fetch at a time.
	newest            atomic.Pointer[newestSchema]
	newestFetchPermit chan struct{}
	// newestFailure is the last such fetch that has failed. newestFetchPermit guards it.
	newestFailure failedFetch

	unknownTermFetches singleflight.Group
	leaseSchemasMutex  sync.Mutex
	// leaseSchemas holds the results of CoverUnknownTerm, at most one for each term, in the order of their fetches.
	leaseSchemas []leaseSchema
}

// appliedExtension is the immutable result of applyExtension for base and extended.
type appliedExtension struct{ base, extended, result *schema.Index }

// leaseSchema is valid for the generations of term up to and including covered.
type leaseSchema struct {
	index         *schema.Index
	term, covered uint64
}

// fetchedSchema is the schema of a replica. It is immutable once cached.
type fetchedSchema struct {
	index *schema.Index
	// covered is a generation whose schema index includes.
	covered uint64
	// observedGeneration is the lowest generation at which a replica has had index.
	observedGeneration uint64
	// leaseTerm is the term of the lease for which index was last fetched, or 0.
	leaseTerm uint64
}

func (s *fetchedSchema) isPublished() bool { return s.observedGeneration <= s.covered }

func newSchemaCache(n *node.Node, history *selection.History, clock clock) *schemaCache {
	c := &schemaCache{node: n, history: history, clock: clock, fetchPermit: make(chan struct{}, 1), newestFetchPermit: make(chan struct{}, 1)}
	c.published.Store(schema.NewIndex(nil))
	c.fetched.Store(&fetchedSchema{index: c.GetCached()})
	return c
}

// GetCached implements read.SchemaSource.
func (c *schemaCache) GetCached() *schema.Index { return c.published.Load() }

// Cover implements read.SchemaSource. For generation 0 it always asks a store.
func (c *schemaCache) Cover(ctx context.Context, generation, term uint64) (*schema.Index, *apierror.Error) {
	index, _, err := c.coverWithLimit(ctx, generation, term)
	return index, err
}

// coverWithLimit is Cover, and also returns the last generation for which index is valid, or 0 if index is known to be published.
func (c *schemaCache) coverWithLimit(ctx context.Context, generation, term uint64) (index *schema.Index, maxGeneration uint64, failure *apierror.Error) {
	fetched, err := c.getCoveringSchema(ctx, generation, term)
	if err != nil {
		return nil, 0, newSchemaFetchError(generation, err)
	}
	index = c.applyExtension(fetched.index)
	if index == fetched.index && fetched.isPublished() {
		return index, 0, nil
	}
	return index, fetched.covered, nil
}

// getCoveringSchema returns c.fetched, after a fetch if that does not cover generation.
func (c *schemaCache) getCoveringSchema(ctx context.Context, generation, term uint64) (*fetchedSchema, error) {
	isCovered := func(fetched *fetchedSchema) bool { return generation != 0 && fetched.covered >= generation }
	fetched := c.fetched.Load()
	if isCovered(fetched) {
		return fetched, nil
	}
	ctx, cancel := context.WithTimeout(ctx, schemaFetchTimeout)
	defer cancel()
	var err error
	select {
	case c.fetchPermit <- struct{}{}:
		if fetched = c.fetched.Load(); !isCovered(fetched) {
			fetched, err = c.refreshSchema(ctx, generation, term)
		}
		<-c.fetchPermit
	case <-ctx.Done():
		err = ctx.Err()
	}
	return fetched, err
}

// coverRow is coverWithLimit for a row of a response in responseTerm, which is 0 if unknown and need not be the term of generation.
// If the gateway knows only other terms, they and its cache may be of a discarded history, so it uses neither.
// It then returns no limit, which would cost a fetch from a replica for each concurrent row of another group.
// If it knows no terms, it does not cache what it fetches for responseTerm, which may be of a discarded history too.
func (c *schemaCache) coverRow(ctx context.Context, generation, responseTerm uint64) (*schema.Index, uint64, *apierror.Error) {
	terms := termlist.List(c.publication.Load().GetTerms())
	if index := slices.IndexFunc(terms, func(known *genpinv1.TermRange) bool { return known.Term == responseTerm }); index >= 0 {
		// The client keeps the schema for all rows of responseTerm. One that was fetched before that term may have discarded columns.
		covering, maxGeneration, err := c.coverWithLimit(ctx, max(generation, terms[index].FirstGeneration), 0)
		return covering, c.limitToTerm(maxGeneration, responseTerm), err
	}
	cached := c.fetched.Load()
	if responseTerm == 0 || len(terms) == 0 && cached.covered >= generation && (cached.leaseTerm == 0 || cached.leaseTerm == responseTerm) {
		return c.coverWithLimit(ctx, generation, 0)
	}
	var requestTerms termlist.List
	if len(terms) == 0 {
		// A restarted replica supplies its schema only for a matching term.
		requestTerms = termlist.NewMatchOnly(responseTerm, generation)
	}
	fetched, err := c.fetchForUnknownTerm(ctx, generation, requestTerms, responseTerm)
	if err != nil {
		return nil, 0, err
	}
	if len(terms) > 0 || fetched.isPublished() {
		return fetched.index, 0, nil
	}
	return fetched.index, fetched.covered, nil
}

// limitToTerm lowers maxGeneration, where 0 is no limit, to the last generation of term if a later term follows it.
// The schema may have columns of that later term. If a rollback began it and is undone, term continues with other columns.
func (c *schemaCache) limitToTerm(maxGeneration, term uint64) uint64 {
	terms := c.publication.Load().GetTerms()
	for _, ended := range terms[:len(terms)-1] {
		if ended.Term == term && (maxGeneration == 0 || maxGeneration > ended.LastGeneration) {
			return ended.LastGeneration
		}
	}
	return maxGeneration
}

// IsUnknownTerm implements read.SchemaSource.
func (c *schemaCache) IsUnknownTerm(term uint64) bool {
	return termlist.List(c.publication.Load().GetTerms()).HasOnlyOtherTerms(term)
}

// CoverUnknownTerm implements read.SchemaSource. For term 0 it always asks a store.
func (c *schemaCache) CoverUnknownTerm(ctx context.Context, generation, term uint64) (*schema.Index, *apierror.Error) {
	if index := c.findLeaseSchema(generation, term); index != nil {
		return index, nil
	}
	fetched, err := c.fetchForUnknownTerm(ctx, generation, termlist.NewRange(term, generation, generation), term)
	if err != nil {
		return nil, err
	}
	return fetched.index, nil
}

// fetchForUnknownTerm shares one fetch between concurrent calls with equal arguments. That fetch does not end with ctx.
// Only if terms has the term of generation does a replica compare it, so only then is the result recorded.
func (c *schemaCache) fetchForUnknownTerm(ctx context.Context, generation uint64, terms termlist.List, responseTerm uint64) (*fetchedSchema, *apierror.Error) {
	term := terms.FindTerm(generation)
	results := c.unknownTermFetches.DoChan(fmt.Sprint(generation, term, responseTerm), func() (any, error) {
		fetchContext, cancel := context.WithTimeout(context.Background(), schemaFetchTimeout)
		defer cancel()
		fetched, err := c.fetchFromAnyReplica(fetchContext, &genpinv1.GetSchemaRequest{Generation: generation, Terms: terms}, generation)
		if err != nil {
			return nil, err
		}
		if term != 0 {
			// The replica's generations above generation may be unpublished, or of another term.
			c.recordLeaseSchema(leaseSchema{index: fetched.index, term: term, covered: generation})
		}
		return fetched, nil
	})
	select {
	case result := <-results:
		if result.Err != nil {
			return nil, newSchemaFetchError(generation, result.Err)
		}
		return result.Val.(*fetchedSchema), nil
	case <-ctx.Done():
		return nil, newSchemaFetchError(generation, ctx.Err())
	}
}

// findLeaseSchema returns a recorded schema that covers generation of term, or nil.
func (c *schemaCache) findLeaseSchema(generation, term uint64) *schema.Index {
	c.leaseSchemasMutex.Lock()
	defer c.leaseSchemasMutex.Unlock()
	for _, entry := range c.leaseSchemas {
		if entry.term == term && entry.covered >= generation {
			return entry.index
		}
	}
	return nil
}

// recordLeaseSchema replaces the entry of added.term, also one that a concurrent fetch has recorded for a later generation.
func (c *schemaCache) recordLeaseSchema(added leaseSchema) {
	c.leaseSchemasMutex.Lock()
	defer c.leaseSchemasMutex.Unlock()
	entries := append(slices.DeleteFunc(c.leaseSchemas, func(entry leaseSchema) bool { return entry.term == added.term }), added)
	c.leaseSchemas = entries[max(0, len(entries)-maxLeaseSchemaCount):]
}

func newSchemaFetchError(generation uint64, cause error) *apierror.Error {
	return apierror.New(apierror.StoreUnavailable, "no store replica returned the schema of generation %d: %v", generation, cause)
}

// refreshSchema fetches and caches a schema that covers generation, which is published. The caller holds fetchPermit.
func (c *schemaCache) refreshSchema(ctx context.Context, generation, term uint64) (*fetchedSchema, error) {
	publication := c.publication.Load()
	terms := slices.Concat(publication.GetTerms(), termlist.NewRange(term, generation, generation))
	fetched, err := c.fetchFromAnyReplica(ctx, &genpinv1.GetSchemaRequest{Generation: generation, Terms: terms}, max(generation, publication.GetPublishedGeneration()))
	if err != nil {
		return nil, err
	}
	fetched.leaseTerm = term
	previous := c.fetched.Load()
	if fetched.index.Schema.Version < c.GetCached().Schema.Version {
		fetched.index = c.GetCached()
	}
	if proto.Equal(fetched.index.Schema, previous.index.Schema) {
		fetched.covered = max(fetched.covered, previous.covered)
		fetched.observedGeneration = min(fetched.observedGeneration, previous.observedGeneration)
	}
	if fetched.isPublished() {
		c.published.Store(fetched.index)
	}
	c.fetched.Store(fetched)
	return fetched, nil
}

// recordExtension makes the result of ExtendSchema visible through this gateway before the replicas have applied it.
// It clears the HeadGeneration and HeadTerm of extended, which are not for clients.
func (c *schemaCache) recordExtension(extended *genpinv1.Schema) {
	added := &extension{index: schema.NewIndex(extended), generation: extended.HeadGeneration, term: extended.HeadTerm}
	extended.HeadGeneration = 0
	extended.HeadTerm = 0
	c.recordPendingExtension(added)
	c.extendedMutex.Lock()
	defer c.extendedMutex.Unlock()
	// Once a later term is published, the replicas have the extension unless it was discarded.
	if added.term != 0 && added.term < getPublishedTerm(c.publication.Load()) {
		return
	}
	if previous := c.extended.Load(); previous == nil || previous.index.Schema.Version <= extended.Version {
		c.extended.Store(added)
	}
}

// applyExtension returns the result of ExtendSchema if that is newer than index and has its columns at the same positions, or else index.
func (c *schemaCache) applyExtension(index *schema.Index) *schema.Index {
	recorded := c.extended.Load()
	if recorded == nil || recorded.index.Schema.Version <= index.Schema.Version {
		return index
	}
	extended := recorded.index
	if applied := c.applied.Load(); applied != nil && applied.base == index && applied.extended == extended {
		return applied.result
	}
	result := index
	if isExtensionOf(extended.Schema, index.Schema) {
		result = extended
	}
	c.applied.Store(&appliedExtension{base: index, extended: extended, result: result})
	return result
}

// isExtensionOf reports whether extended has the document settings of base, and its columns at the same positions.
func isExtensionOf(extended, base *genpinv1.Schema) bool {
	merged, err := schema.Extend(base, extended)
	return err == nil && proto.Equal(merged.Documents, extended.Documents) &&
		slices.EqualFunc(merged.FeatureGroups, extended.FeatureGroups, func(a, b *genpinv1.FeatureGroupSchema) bool { return proto.Equal(a, b) })
}

// applyUpdate records the routes and the terms of update.
func (c *schemaCache) applyUpdate(update *genpinv1.PublicationUpdate) {
	if update.Routes != nil {
		c.routes.Store(update.Routes)
	}
	c.extendedMutex.Lock()
	defer c.extendedMutex.Unlock()
	publication, previous := update.Publication, c.publication.Load()
	if len(publication.GetTerms()) == 0 || publication.PublishedGeneration < previous.GetPublishedGeneration() {
		return
	}
	c.publication.Store(publication)
	term := getPublishedTerm(publication)
	if term == getPublishedTerm(previous) {
		return
	}
	if extended := c.extended.Load(); extended != nil && (extended.term == 0 || extended.term != term) {
		c.extended.Store(nil)
	}
}

func getPublishedTerm(publication *genpinv1.Publication) uint64 {
	return termlist.List(publication.GetTerms()).FindTerm(publication.GetPublishedGeneration())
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

// fetchFromAnyReplica returns a schema whose covered is between request.Generation and maxCovered.
func (c *schemaCache) fetchFromAnyReplica(ctx context.Context, request *genpinv1.GetSchemaRequest, maxCovered uint64) (*fetchedSchema, error) {
	routes := c.listReplicas()
	type fetchResult struct {
		fetched *fetchedSchema
		err     error
	}
	results := make(chan fetchResult, len(routes))
	var err error
	for startedCount, failedCount := 0, 0; failedCount < len(routes); {
		var hedge <-chan time.Time
		if startedCount < len(routes) {
			route := routes[startedCount]
			go func() {
				fetched, err := c.fetchFromReplica(ctx, route, request, maxCovered)
				results <- fetchResult{fetched, err}
			}()
			startedCount, hedge = startedCount+1, time.After(schemaHedgeDelay)
		}
		select {
		case result := <-results:
			if result.err == nil {
				return result.fetched, nil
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

// fetchFromReplica reads the replica's schema between two reads of its durable generation, and so knows a generation
// that the schema covers. Both reads use one stream: without the second, a replica that restarted from an old disk
// could supply the schema.
func (c *schemaCache) fetchFromReplica(ctx context.Context, route *genpinv1.ReplicaRoute, request *genpinv1.GetSchemaRequest, maxCovered uint64) (*fetchedSchema, error) {
	connection, err := c.node.DialNode(route.Node, route.Address)
	if err != nil {
		return nil, err
	}
	store := genpinv1.NewStoreServiceClient(connection)
	stream, err := store.Read(ctx)
	if err != nil {
		return nil, err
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
		return nil, err
	}
	// The durable generation can fall and rise again between the two reads, so the request names the generation to cover.
	covered := min(before, maxCovered)
	fetched, err := store.GetSchema(ctx, &genpinv1.GetSchemaRequest{Generation: covered, Terms: request.Terms})
	if err != nil {
		return nil, err
	}
	after, err := readDurableGeneration()
	if err != nil {
		return nil, err
	}
	return &fetchedSchema{index: schema.NewIndex(fetched), covered: min(covered, after), observedGeneration: max(before, after)}, nil
}
