package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/injector"
	"github.com/bilmora/genpin/internal/rebuild"
)

// leadingSiteTerm selects the nodes of the site that leads the most Raft groups.
const leadingSiteTerm = "leading-site"

// siteFaults is what a scenario has done to the network between sites.
type siteFaults struct {
	// cuts has the directions that carry nothing, as the sending and the receiving site.
	cuts [][2]string
	// lostNodes are silent towards every node and client.
	lostNodes []string
}

// getSite returns the one site of nodes.
func (e *execution) getSite(nodes []*cluster.Node) (string, error) {
	if len(e.Config.EmulatedLinks) == 0 {
		return "", errors.New("the cluster has no emulated_links: expected a profile such as sites")
	}
	site := nodes[0].Site
	if slices.ContainsFunc(nodes, func(spec *cluster.Node) bool { return spec.Site != site }) {
		return "", fmt.Errorf("nodes %v are at several sites: expected one", listNames(nodes))
	}
	return site, nil
}

// listLeadingSiteNodes resolves leadingSiteTerm. Of two sites with as many leaders, it takes the first.
func (e *execution) listLeadingSiteNodes(ctx context.Context) ([]*cluster.Node, error) {
	if _, err := e.resolveSelector(ctx, "coordinator-leader,sequencer-leader"); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	leaderCounts := map[string]int{}
	members := slices.DeleteFunc(e.ListNodes(), func(spec *cluster.Node) bool { return !spec.Role.HasRaftGroups() })
	err := forEachNode(members, func(spec *cluster.Node) error {
		status, err := e.getMemberStatus(ctx, spec)
		mutex.Lock()
		defer mutex.Unlock()
		for _, group := range status.groups {
			if group.GetIsLeader() {
				leaderCounts[spec.Site]++
			}
		}
		return err
	})
	leading := slices.MaxFunc(members, func(a, b *cluster.Node) int { return leaderCounts[a.Site] - leaderCounts[b.Site] })
	return matchNodes(e.ListNodes(), leading.Site), err
}

// setSiteFaults sends the request that newRequest returns for a site to the site's clients and running nodes.
func (r *runner) setSiteFaults(ctx context.Context, newRequest func(site string) *faultpb.SetFaultsRequest) error {
	if err := r.setClientFaults(ctx, newRequest); err != nil {
		return err
	}
	return forEachNode(r.ListNodes(), func(spec *cluster.Node) error {
		return r.injector.SetFaults(ctx, spec.Name, newRequest(spec.Site))
	})
}

func (r *runner) setClientFaults(ctx context.Context, newRequest func(site string) *faultpb.SetFaultsRequest) error {
	for _, site := range r.Sites {
		if site.Network == nil {
			continue
		}
		if _, err := site.Network.SetFaults(ctx, newRequest(site.Name)); err != nil {
			return err
		}
	}
	return nil
}

// applySitePartitions replaces the partition of every node and client with what the scenario's siteFaults imply.
func (e *execution) applySitePartitions(ctx context.Context) error {
	return e.setSiteFaults(ctx, func(site string) *faultpb.SetFaultsRequest {
		senders := slices.Clone(e.siteFaults.lostNodes)
		receivers := slices.Clone(e.siteFaults.lostNodes)
		for _, cut := range e.siteFaults.cuts {
			switch site {
			case cut[0]:
				receivers = append(receivers, listNames(matchNodes(e.ListNodes(), cut[1]))...)
			case cut[1]:
				senders = append(senders, listNames(matchNodes(e.ListNodes(), cut[0]))...)
			}
		}
		return injector.NewPartitionRequest(senders, receivers)
	})
}

// dropSiteTraffic holds back what the nodes and clients of the first site send to those of the second.
func (e *execution) dropSiteTraffic(ctx context.Context, a arguments) error {
	return e.cutSiteLink(ctx, a, false)
}

func (e *execution) cutSites(ctx context.Context, a arguments) error {
	return e.cutSiteLink(ctx, a, true)
}

func (e *execution) cutSiteLink(ctx context.Context, a arguments, isTwoWay bool) error {
	from, fromErr := e.getSite(a.nodes[0])
	to, toErr := e.getSite(a.nodes[1])
	if err := errors.Join(fromErr, toErr); err != nil {
		return err
	}
	e.siteFaults.cuts = append(e.siteFaults.cuts, [2]string{from, to})
	if isTwoWay {
		e.siteFaults.cuts = append(e.siteFaults.cuts, [2]string{to, from})
	}
	return e.applySitePartitions(ctx)
}

// isolateSite cuts a site with its clients off from the others, and leaves those clients out of the figures.
func (e *execution) isolateSite(ctx context.Context, a arguments) error {
	site, err := e.getSite(a.nodes[0])
	if err != nil {
		return err
	}
	e.excludeSite(site)
	for _, other := range e.Config.ListSites() {
		if other != site {
			e.siteFaults.cuts = append(e.siteFaults.cuts, [2]string{site, other}, [2]string{other, site})
		}
	}
	return e.applySitePartitions(ctx)
}

// slowSite lengthens the round trips of a site and limits its bandwidth, and leaves its clients out of the figures.
func (e *execution) slowSite(ctx context.Context, a arguments) error {
	site, err := e.getSite(a.nodes[0])
	if err != nil {
		return err
	}
	e.excludeSite(site)
	slow := &faultpb.SlowSite{Site: site, AddedRoundTrip: durationpb.New(a.duration), MegabitsPerSecond: a.number}
	return e.setSiteFaults(ctx, func(string) *faultpb.SetFaultsRequest { return &faultpb.SetFaultsRequest{SlowSite: slow} })
}

// measureOtherSites is begin-measurement without the clients of one site.
func (e *execution) measureOtherSites(ctx context.Context, a arguments) error {
	site, err := e.getSite(a.nodes[0])
	if err == nil {
		err = e.beginMeasurement(ctx, a)
	}
	e.updateWindows(func(w *window) {
		if w == e.measurement {
			w.excludedSite = site
		}
	})
	return err
}

// loseNodes kills nodes behind a partition, so that no node or client sees a connection close.
func (e *execution) loseNodes(ctx context.Context, a arguments) error {
	if _, err := e.getSite(a.nodes[0]); err != nil {
		return err
	}
	e.siteFaults.lostNodes = append(e.siteFaults.lostNodes, listNames(a.nodes[0])...)
	if err := e.applySitePartitions(ctx); err != nil {
		return err
	}
	return e.killNodes(ctx, a)
}

// rebuildSite retires lost nodes, starts an empty successor of each at a new address, and runs "genpin site rebuild".
func (e *execution) rebuildSite(ctx context.Context, a arguments) error {
	lostNodes := a.nodes[0]
	site, err := e.getSite(lostNodes)
	if err != nil {
		return err
	}
	var successors []*cluster.Node
	for _, lost := range lostNodes {
		e.RetireNode(lost.Name)
		successor, err := e.addNode(cluster.Node{
			Name: lost.Name + "-new", Site: site, Role: lost.Role, Set: lost.Set, Store: lost.Store, Shards: lost.Shards,
		})
		if err != nil {
			return err
		}
		successors = append(successors, successor)
	}
	config, err := cluster.Load(e.Supervisor.GetNodeConfigPath(successors[len(successors)-1].Name))
	if err != nil {
		return err
	}
	config.RemoveNodes(listNames(lostNodes))
	// They accept no fault before they are members.
	if err := forEachName(successors, e.injector.Start); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	startTime := time.Now()
	_, err = rebuild.RebuildSite(ctx, rebuild.Options{Config: config, Site: site, Network: e.Platform, Logger: e.logger})
	e.recordFigure("rebuild_seconds", time.Since(startTime).Seconds())
	return err
}

// addNode prepares a node that the cluster file lacks. It counts as ended until an action starts it.
func (r *runner) addNode(spec cluster.Node) (*cluster.Node, error) {
	r.injector.SetState(spec.Name, injector.Ended)
	added, err := r.Supervisor.AddNode(spec)
	if err == nil {
		r.dialer.AddNode(added)
	}
	return added, err
}
