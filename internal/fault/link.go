package fault

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wait"
)

// LinkBytesMetric counts the bytes of the emulated connections that a process has opened. Its label is to_site.
const LinkBytesMetric = "genpin_emulated_link_bytes_total"

// link is the emulated network between the injector's site and another one. The process that opens a connection delays
// both of its directions, so the other end need not know who calls, and a client emulates a link as a node does.
type link struct {
	injector *Injector
	site     string
	spec     cluster.EmulatedLink
	outbound linkDirection
	inbound  linkDirection
}

// linkDirection is shared by the connections of a link.
type linkDirection struct {
	// busyUntil is when the bytes that were scheduled so far have been transmitted. The injector's mutex guards it.
	busyUntil time.Time
	byteCount atomic.Uint64
}

// EmulateLinks applies those of links that have an end at site to the connections that Dial opens. They are no
// faults: neither SetFaults nor Close lifts them. It must be called before the injector is shared.
func (i *Injector) EmulateLinks(site string, links []cluster.EmulatedLink) {
	i.site = site
	i.links = map[string]*link{}
	for _, spec := range links {
		if index := slices.Index(spec.Sites, site); index >= 0 {
			otherSite := spec.Sites[1-index]
			i.links[otherSite] = &link{injector: i, site: otherSite, spec: spec}
		}
	}
}

// CountLinkBytes returns the bytes that the connections of Dial have carried over emulated links, by receiving site.
func (i *Injector) CountLinkBytes() map[string]uint64 {
	counts := map[string]uint64{i.site: 0}
	for site, emulated := range i.links {
		counts[site] = emulated.outbound.byteCount.Load()
		counts[i.site] += emulated.inbound.byteCount.Load()
	}
	return counts
}

// RegisterLinkMetrics exports CountLinkBytes as LinkBytesMetric.
func (i *Injector) RegisterLinkMetrics(registry prometheus.Registerer) {
	for site := range i.CountLinkBytes() {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name:        LinkBytesMetric,
			Help:        "Bytes on the connections that this node has opened over emulated links, by receiving site.",
			ConstLabels: prometheus.Labels{"to_site": site},
		}, func() float64 { return float64(i.CountLinkBytes()[site]) }))
	}
}

// schedule reserves the bandwidth for byteCount bytes that enter direction now. It returns when the last of them has
// been transmitted, and when it arrives.
func (l *link) schedule(direction *linkDirection, byteCount int) (sentTime, arrivalTime time.Time) {
	direction.byteCount.Add(uint64(byteCount))
	roundTrip := l.spec.RoundTrip + rand.N(l.spec.Jitter+1)
	rate := l.spec.MegabitsPerSecond
	l.injector.mutex.Lock()
	defer l.injector.mutex.Unlock()
	if slow := l.injector.settings.slowSite; slow.GetSite() == l.site || slow.GetSite() == l.injector.site {
		roundTrip += slow.AddedRoundTrip.AsDuration()
		if slow.MegabitsPerSecond > 0 {
			rate = slow.MegabitsPerSecond
		}
	}
	if now := time.Now(); direction.busyUntil.Before(now) {
		direction.busyUntil = now
	}
	if rate > 0 {
		direction.busyUntil = direction.busyUntil.Add(time.Duration(float64(8*byteCount) / rate * float64(time.Microsecond)))
	}
	return direction.busyUntil, direction.busyUntil.Add(roundTrip / 2)
}

// connect calls dial after the round trip of TCP's handshake, and returns a connection that crosses the link. A nil
// link is the network within a site, and adds nothing.
func (l *link) connect(ctx context.Context, dial func() (net.Conn, error)) (net.Conn, error) {
	if l == nil {
		return dial()
	}
	for _, direction := range []*linkDirection{&l.outbound, &l.inbound} {
		_, arrivalTime := l.schedule(direction, 0)
		if err := wait.Sleep(ctx, time.Until(arrivalTime)); err != nil {
			return nil, err
		}
	}
	socket, err := dial()
	if err != nil {
		return nil, err
	}
	return newDelayedConn(l, socket)
}
