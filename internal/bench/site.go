package bench

import (
	"context"
	"net"
	"sync/atomic"

	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/fault"
)

// Site is the applications at one site. Without emulated links there is one, whose Name is "".
type Site struct {
	Name string
	// Network emulates the links of the site's clients, and holds their partitions. It is nil without emulated links.
	Network *fault.Injector

	// options list the gateways and outbox nodes of every site.
	options client.Options
	// client sends the site's appends, and watches the publications.
	client *client.Client
	// readClients are the first of openedReadClients.
	readClients       atomic.Pointer[[]readClient]
	openedReadClients []readClient
}

// openSites creates the Sites of the cluster, without their read clients.
func (t *target) openSites() (err error) {
	if len(t.Config.EmulatedLinks) == 0 {
		t.Sites = []*Site{{options: t.ClientOptions, client: t.Client}}
		return nil
	}
	for _, name := range t.Config.ListSites() {
		site := &Site{Name: name, Network: fault.NewInjector(nil), options: t.ClientOptions}
		site.Network.EmulateLinks(name, t.Config.EmulatedLinks)
		site.options.Dial = func(ctx context.Context, address string) (net.Conn, error) { return t.dialFrom(ctx, site, address) }
		if site.client, err = client.New(site.options); err != nil {
			return err
		}
		t.cleanups = append(t.cleanups, func() error {
			site.Network.Close()
			return site.client.Close()
		})
		t.Sites = append(t.Sites, site)
	}
	return nil
}

// dialFrom connects a client at site to the node at address.
func (t *target) dialFrom(ctx context.Context, site *Site, address string) (net.Conn, error) {
	dial := func() (net.Conn, error) { return t.Platform.Dial(ctx, address) }
	for _, spec := range t.listAllNodes() {
		if spec.Address == address {
			return site.Network.Dial(ctx, spec.Name, spec.Site, dial)
		}
	}
	return dial()
}

// GetStreamSite returns the index in Sites of the producer of a stream, which is counted from this worker's first.
func (t *target) GetStreamSite(stream int) int { return stream % len(t.Sites) }

// countClientLinkBytes returns the bytes that the clients have sent and received over emulated links, by receiving site.
func (t *target) countClientLinkBytes() map[string]float64 {
	counts := map[string]float64{}
	for _, site := range t.Sites {
		if site.Network == nil {
			continue
		}
		for receiver, byteCount := range site.Network.CountLinkBytes() {
			counts[receiver] += float64(byteCount)
		}
	}
	return counts
}
