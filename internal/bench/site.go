package bench

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"

	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/fault"
)

// Site is the applications at one site. Without emulated links or Options.Site there is one, whose Name is "".
type Site struct {
	Name string
	// Network emulates the links of the site's clients, and holds their partitions. It is nil without emulated links.
	Network *fault.Injector

	// nameIndex is the index of Name in target.siteNames, by which measurements are kept.
	nameIndex int
	// options list the gateways and outbox nodes of every site.
	options client.Options
	// client sends the site's appends, and watches the publications.
	client *client.Client
	// readClients are the first of openedReadClients.
	readClients       atomic.Pointer[[]readClient]
	openedReadClients []readClient
}

// openSites creates the Sites of this worker, without their read clients: ownSite, or if that is "", every site that
// emulated links connect.
func (t *target) openSites(ownSite string) (err error) {
	isEmulated := len(t.Config.EmulatedLinks) > 0
	if !isEmulated && ownSite == "" {
		t.siteNames = []string{""}
		t.Sites = []*Site{{options: t.ClientOptions, client: t.Client}}
		return nil
	}
	t.siteNames = t.Config.ListSites()
	if ownSite != "" && !slices.Contains(t.siteNames, ownSite) {
		return fmt.Errorf("the worker's site is %q: expected one of the cluster's sites %q", ownSite, t.siteNames)
	}
	for index, name := range t.siteNames {
		if ownSite != "" && name != ownSite {
			continue
		}
		site := &Site{Name: name, nameIndex: index, options: t.ClientOptions, client: t.Client}
		t.Sites = append(t.Sites, site)
		if !isEmulated {
			continue
		}
		site.Network = fault.NewInjector(nil)
		site.Network.EmulateLinks(name, t.Config.EmulatedLinks)
		site.options.Dial = func(ctx context.Context, address string) (net.Conn, error) { return t.dialFrom(ctx, site, address) }
		if site.client, err = client.New(site.options); err != nil {
			return err
		}
		t.cleanups = append(t.cleanups, func() error {
			site.Network.Close()
			return site.client.Close()
		})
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
