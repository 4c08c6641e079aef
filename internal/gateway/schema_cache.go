package gateway

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/schema"
)

const (
	schemaFetchTimeout = 2 * time.Second
	// maxCachedSchemas bounds schemaCache.indexes. Only the schemas of leased generations are in use.
	maxCachedSchemas = 16
)

// schemaCache implements read.SchemaSource. It learns schemas from the stores, so reads depend on neither the outbox
// nor the coordinators.
//
// The key of a schema is the generation of its last change, which a replica reports with each result. A generation
// number has one content within a history, and a gateway serves one history, so nothing ever invalidates an entry.
// Only the entry of key 0 is replaced, because the changes before format version 4 have no generation.
// See journal/schema-by-generation.md.
type schemaCache struct {
	// fetchNewest returns the newest schema of a replica that has generation.
	fetchNewest func(ctx context.Context, generation uint64) (*genpinv1.Schema, error)

	fetches singleflight.Group
	// indexes is immutable. updateMutex orders its replacements.
	indexes     atomic.Pointer[map[uint64]*schema.Index]
	updateMutex sync.Mutex
}

// FindSchema implements read.SchemaSource.
func (c *schemaCache) FindSchema(schemaGeneration uint64) *schema.Index {
	if indexes := c.indexes.Load(); indexes != nil {
		return (*indexes)[schemaGeneration]
	}
	return nil
}

// FetchSchema implements read.SchemaSource. Concurrent calls for one generation share a fetch, which does not end with
// ctx. For generation 0, which stands for a closed cluster, it returns a replica's newest schema.
func (c *schemaCache) FetchSchema(ctx context.Context, generation uint64) (*schema.Index, *apierror.Error) {
	if index := c.FindSchema(generation); index != nil && generation != 0 {
		return index, nil
	}
	results := c.fetches.DoChan(strconv.FormatUint(generation, 10), func() (any, error) {
		fetchContext, cancel := context.WithTimeout(context.Background(), schemaFetchTimeout)
		defer cancel()
		newest, err := c.fetchNewest(fetchContext, generation)
		switch {
		case err != nil:
			return nil, err
		case generation == 0:
			return schema.NewIndex(newest), nil
		}
		index := schema.NewIndex(schema.Project(newest, generation))
		c.addIndex(index)
		return index, nil
	})
	var result singleflight.Result
	select {
	case result = <-results:
	case <-ctx.Done():
		result.Err = ctx.Err()
	}
	if result.Err != nil {
		return nil, apierror.New(apierror.StoreUnavailable,
			"no store replica returned the schema of generation %d: %v", generation, result.Err)
	}
	return result.Val.(*schema.Index), nil
}

// addIndex caches index. If the cache is full, it evicts the oldest other schema.
func (c *schemaCache) addIndex(index *schema.Index) {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	indexes := map[uint64]*schema.Index{}
	if previous := c.indexes.Load(); previous != nil {
		maps.Copy(indexes, *previous)
	}
	delete(indexes, index.Generation)
	if len(indexes) == maxCachedSchemas {
		delete(indexes, slices.Min(slices.Collect(maps.Keys(indexes))))
	}
	indexes[index.Generation] = index
	c.indexes.Store(&indexes)
}
