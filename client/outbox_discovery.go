package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// addressRefreshInterval is the minimum pause between two refreshes of the outbox addresses.
	addressRefreshInterval = time.Second
	addressRefreshTimeout  = 5 * time.Second
)

// outboxDiscovery updates the client's outbox pool to the addresses that a gateway lists.
type outboxDiscovery struct {
	client   *Client
	requests chan struct{}
	// completion is notified after each refresh, successful or not.
	completion wait.Broadcast
}

func (c *Client) getOutboxPool(ctx context.Context) (pool *endpointPool, err error) {
	if pool = c.outbox.Load(); pool != nil {
		return pool, nil
	}
	var discovery *outboxDiscovery
	addresses := c.options.Outbox
	if len(addresses) == 0 {
		if addresses, err = c.fetchOutboxAddresses(ctx); err != nil {
			return nil, err
		}
		discovery = &outboxDiscovery{client: c, requests: make(chan struct{}, 1)}
	}
	if pool, err = c.newPool(addresses); err != nil {
		return nil, err
	}
	pool.discovery = discovery
	if c.outbox.CompareAndSwap(nil, pool) && discovery != nil {
		go discovery.serveRequests(c.lifetime, pool)
	}
	return c.outbox.Load(), nil
}

func (c *Client) fetchOutboxAddresses(ctx context.Context) ([]string, error) {
	endpoints, err := callWithFailover(ctx, c.gateways, callGetEndpoints)
	return endpoints.GetOutboxAddresses(), err
}

func (d *outboxDiscovery) serveRequests(ctx context.Context, pool *endpointPool) {
	for wait.Receive(ctx, d.requests) == nil {
		d.refreshAddresses(ctx, pool)
		d.completion.Notify()
		_ = wait.Sleep(ctx, addressRefreshInterval)
	}
}

// refreshAddresses leaves pool unchanged if no gateway answers. The connection of a removed endpoint stays open,
// because closing it would make the outcome of its calls unknown.
func (d *outboxDiscovery) refreshAddresses(ctx context.Context, pool *endpointPool) {
	ctx, cancel := context.WithTimeout(ctx, addressRefreshTimeout)
	defer cancel()
	addresses, err := d.client.fetchOutboxAddresses(ctx)
	if err != nil || len(addresses) == 0 {
		return
	}
	endpoints, err := d.client.getEndpoints(addresses)
	if err != nil {
		return
	}
	for _, e := range slices.Concat(pool.listEndpoints(), endpoints) {
		e.isRemoved.Store(!slices.Contains(endpoints, e))
	}
	pool.endpoints.Store(&endpoints)
}

// recordFailure requests a refresh of discovered addresses if err may result from an outdated one. It waits for the
// refresh only if the pool is misdirected, because the caller would then stop retrying.
func (p *endpointPool) recordFailure(ctx context.Context, err error) {
	if p.discovery == nil || isRefusal(err) || errors.Is(ctx.Err(), context.Canceled) {
		return
	}
	completed := p.discovery.completion.Subscribe()
	wait.Notify(p.discovery.requests)
	if p.isMisdirected() {
		select {
		case <-completed:
		case <-ctx.Done():
		case <-p.discovery.client.lifetime.Done():
		}
	}
}

// recordLeader requests a refresh of discovered addresses if they lack that of a leader, which has then joined since.
func (p *endpointPool) recordLeader(address string) {
	isLeader := func(e *endpoint) bool { return e.address == address }
	if p.discovery != nil && address != "" && !slices.ContainsFunc(p.listEndpoints(), isLeader) {
		wait.Notify(p.discovery.requests)
	}
}
