package client

import (
	"cmp"
	"context"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
)

// maxSchemaFetchWait bounds the wait for the fetch of another caller, who may retry until a distant deadline.
const maxSchemaFetchWait = limits.DefaultReadTimeout

// schemaFetch is a fetch of a schema that covers generation. result and err are set before ended is closed.
type schemaFetch struct {
	generation uint64
	ended      chan struct{}
	result     *schema.Index
	err        error
}

func (f *schemaFetch) hasSucceeded() bool {
	select {
	case <-f.ended:
		return f.err == nil
	default:
		return false
	}
}

// getSchemaGeneration returns a generation whose schema decodes the row of group.
func getSchemaGeneration(group *genpinv1.FeatureGroup) uint64 {
	return cmp.Or(group.SchemaGeneration, group.WrittenGeneration)
}

// fetchSharedSchema returns a schema for the row of group. It waits only for a fetch that covers that row, and never returns another caller's error.
func (c *Client) fetchSharedSchema(ctx context.Context, key schemaKey, group *genpinv1.FeatureGroup) (*schema.Index, error) {
	own := &schemaFetch{generation: getSchemaGeneration(group), ended: make(chan struct{})}
	for {
		stored, isRunning := c.schemaFetches.LoadOrStore(key, own)
		running := stored.(*schemaFetch)
		if isRunning && running.generation >= own.generation {
			return c.joinSchemaFetch(ctx, key, group, running)
		}
		if !isRunning || c.schemaFetches.CompareAndSwap(key, running, own) {
			break
		}
	}
	own.result, own.err = c.refreshSchema(ctx, key, group)
	c.schemaFetches.CompareAndDelete(key, own)
	close(own.ended)
	return own.result, own.err
}

// joinSchemaFetch waits for running. If that fails, or takes half of the timeout of ctx, it also fetches the schema itself, and returns the first success.
func (c *Client) joinSchemaFetch(ctx context.Context, key schemaKey, group *genpinv1.FeatureGroup, running *schemaFetch) (*schema.Index, error) {
	timeout := maxSchemaFetchWait
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	select {
	case <-running.ended:
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	if running.hasSucceeded() {
		return running.result, nil
	}
	ownContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-running.ended:
			if running.err == nil {
				cancel()
			}
		case <-ownContext.Done():
		}
	}()
	result, err := c.refreshSchema(ownContext, key, group)
	if err != nil && running.hasSucceeded() {
		return running.result, nil
	}
	return result, err
}

// refreshSchema fetches and caches the schema for the row of group.
func (c *Client) refreshSchema(ctx context.Context, key schemaKey, group *genpinv1.FeatureGroup) (*schema.Index, error) {
	fetched, err := c.fetchSchema(ctx, &genpinv1.GetSchemaRequest{Generation: getSchemaGeneration(group), HistoryId: group.HistoryId})
	if err != nil {
		return nil, err
	}
	index := schema.NewIndex(fetched)
	if c.schemaFetchCount.Add(1)%maxCachedSchemas == 0 {
		c.schemaIndexes.Clear()
	}
	c.schemaIndexes.Store(key, index)
	return index, nil
}
