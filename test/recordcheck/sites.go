package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/injector"
)

const siteCount = 3

// listEmulatedLinks returns a link with another round trip for each pair of sites.
func listEmulatedLinks() (links []cluster.EmulatedLink) {
	for index, roundTrip := range []time.Duration{4 * time.Millisecond, 20 * time.Millisecond, 30 * time.Millisecond} {
		sites := []string{cluster.GetGeneratedSite(index), cluster.GetGeneratedSite((index + 1) % siteCount)}
		links = append(links, cluster.EmulatedLink{Sites: sites, RoundTrip: roundTrip, Jitter: time.Millisecond})
	}
	return links
}

// drawSites returns the active nodes of each site, in a random order of the sites.
func (s *schedule) drawSites() (sites [][]*cluster.Node) {
	for _, index := range s.random.Perm(siteCount) {
		name := cluster.GetGeneratedSite(index)
		sites = append(sites, s.selectNodes(func(node *cluster.Node) bool { return node.Site == name }))
	}
	return sites
}

func listNames(nodes []*cluster.Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

// partitionNodes drops all traffic between nodes and peers.
func (s *schedule) partitionNodes(ctx context.Context, nodes, peers []*cluster.Node) (repair func() error, err error) {
	request := injector.NewPartitionRequest(listNames(peers), listNames(peers))
	repair = func() error {
		return applyToNodes(nodes, func(name string) error { return s.faults.ClearFaults(ctx, name) })
	}
	return repair, applyToNodes(nodes, func(name string) error { return s.faults.SetFaults(ctx, name, request) })
}

// loseSite requires service without one site, also after a restart of a second one. The clients keep calling the lost
// site, and use every token at every site.
func (s *schedule) loseSite(ctx context.Context) (err error) {
	sites := s.drawSites()
	lostNodes := sites[0]
	kind := pickElement(s.random, "kill", "empty disk", "pause", "cut", "cut")
	s.clients.recordFault("loss of a site by "+kind, lostNodes[0].Site)
	var repairs []func() error
	if kind == "cut" {
		repair, injectionError := s.partitionNodes(ctx, lostNodes, slices.Concat(sites[1:]...))
		repairs = append(repairs, repair)
		err = injectionError
	} else {
		for _, node := range lostNodes {
			repair, injectionError := s.impairNode(ctx, kind, node.Name)
			repairs = append(repairs, repair)
			err = errors.Join(err, injectionError)
		}
	}
	if err := errors.Join(err, s.runHealthy(ctx, 3*time.Second)); err != nil {
		return err
	}
	if s.random.IntN(2) == 0 {
		if err := s.waitForDemotion(ctx, lostNodes...); err != nil {
			return err
		}
		s.clients.recordFault("restart of a site while another is lost", sites[1][0].Site)
		err = errors.Join(s.restartNodes(ctx, sites[1]), s.runHealthy(ctx, time.Second))
	}
	for _, repair := range repairs {
		err = errors.Join(err, repair())
	}
	return errors.Join(err, s.waitForPromotion(ctx))
}

// cutLink requires service while two sites cannot reach each other.
func (s *schedule) cutLink(ctx context.Context) error {
	sites := s.drawSites()
	s.clients.recordFault("cut link between sites", sites[0][0].Site+" "+sites[1][0].Site)
	repair, err := s.partitionNodes(ctx, sites[0], sites[1])
	return errors.Join(err, s.runHealthy(ctx, 4*time.Second), repair(), s.waitForPromotion(ctx))
}
