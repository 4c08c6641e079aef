package client

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wait"
)

// The list of gateways is fetched every gatewayRefreshInterval, and every addressRefreshInterval while one fails.
const gatewayRefreshInterval = 30 * time.Second

// gatewayDirectory decides which gateways a client uses. A client whose options have named every gateway of the cluster
// follows the cluster's list from then on. One that was given some gateways, or a proxy, was meant to use only those.
type gatewayDirectory struct {
	configured  []string
	isFollowing bool
}

// selectAddresses returns the configured gateways and those to add to them, given the cluster's current list.
func (d *gatewayDirectory) selectAddresses(listed []string) []string {
	added := slices.DeleteFunc(slices.Clone(listed), func(address string) bool { return slices.Contains(d.configured, address) })
	if len(listed) > 0 && len(added) == 0 {
		d.isFollowing = true
	}
	if !d.isFollowing {
		return d.configured
	}
	return slices.Concat(d.configured, added)
}

// followGateways keeps the gateways current until the client is closed.
func (c *Client) followGateways() {
	directory := gatewayDirectory{configured: c.options.Gateways}
	isFailing := func(e *endpoint) bool { return e.isAvoided.Load() && !e.isRemoved.Load() }
	// The first list must be fetched at once, because a change of it would keep the client from ever following.
	for c.lifetime.Err() == nil {
		c.refreshGateways(&directory)
		_ = wait.Sleep(c.lifetime, addressRefreshInterval)
		if directory.isFollowing && slices.ContainsFunc(c.gateways.listEndpoints(), isFailing) {
			continue
		}
		failures := c.reads.streamFailures
		if !directory.isFollowing {
			failures = nil
		}
		select {
		case <-failures:
		case <-time.After(gatewayRefreshInterval):
		case <-c.lifetime.Done():
		}
	}
}

// refreshGateways changes nothing if no gateway answers. A configured gateway that is no longer listed is used for as
// long as it works, because it may be missing only from another gateway's cluster file.
func (c *Client) refreshGateways(directory *gatewayDirectory) {
	ctx, cancel := context.WithTimeout(c.lifetime, addressRefreshTimeout)
	defer cancel()
	listing, err := callWithFailover(ctx, c.gateways, callGetEndpoints)
	if err != nil {
		return
	}
	endpoints, err := c.getEndpoints(directory.selectAddresses(listing.GatewayAddresses))
	if err != nil || !directory.isFollowing {
		return
	}
	for _, e := range slices.Concat(c.gateways.listEndpoints(), endpoints) {
		e.isRemoved.Store(!slices.Contains(listing.GatewayAddresses, e.address))
	}
	c.reads.setGateways(endpoints)
	endpoints = slices.DeleteFunc(endpoints, func(e *endpoint) bool { return e.isRemoved.Load() })
	if len(endpoints) > 0 {
		c.gateways.endpoints.Store(&endpoints)
		c.gateways.startSurvey()
	}
}

func callGetEndpoints(ctx context.Context, connection *grpc.ClientConn) (*genpinv1.Endpoints, error) {
	return genpinv1.NewReadServiceClient(connection).GetEndpoints(ctx, &genpinv1.GetEndpointsRequest{})
}

// setGateways adds those of endpoints that are new. Each takes the index of a removed gateway that is idle, if there is
// one, and gets reads once it has answered a probe.
func (m *readMultiplexer) setGateways(endpoints []*endpoint) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, added := range endpoints {
		if slices.Contains(m.gateways, added) || added.isRemoved.Load() {
			continue
		}
		index := 0
		for index < len(m.gateways) && (!m.gateways[index].isRemoved.Load() || m.streams[index] != nil) {
			index++
		}
		if index == len(m.gateways) {
			m.gateways = append(m.gateways, nil)
			m.streams = append(m.streams, nil)
			m.router.gateways = append(m.router.gateways, gatewayState{})
		}
		m.gateways[index] = added
		m.router.gateways[index] = gatewayState{address: added.address, isDisconnected: true}
	}
	m.updateRouterLocked()
}
