package executor

import (
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wire"
)

// The stores, indexed like cluster.StoreKinds.
const (
	featureStore = iota
	graphStore
	documentStore
	storeCount
)

const (
	// The overdue reads of a shard that answers nothing for blockedAfter leave the window. That is well before the
	// queue behind them could be taken for overload.
	blockedAfter = standingPeriod / 8
	// A replica that answers nothing for stalledAfter, not even a probe, is stalled, and after unresponsiveAfter it
	// gets nothing but probes. Reads then fail at once if the shard has no other replica.
	stalledAfter      = 250 * time.Millisecond
	unresponsiveAfter = 2 * time.Second
	// laggingPenalty is how long a replica is avoided after it was behind a requested generation.
	laggingPenalty = 250 * time.Millisecond
	// unlistedRetention keeps a replica as a last resort after it left the route table, which is incomplete after a failover.
	unlistedRetention = 30 * time.Second
	// The loop writes a round's messages itself up to this many shards. A write wakes its receiver and takes
	// 20 to 50 µs, so for more it is faster to write them in parallel. See journal/peak-latency.md.
	maxInlineShards = 6
)

type shard struct {
	store    int
	index    int
	replicas []*replica
	// pending collects the next round's queries; sent holds the batches that are not settled.
	pending *batch
	sent    []*batch
	latency latencyEstimate
	// The shard has been failing on all replicas from failingSince to lastFailureAt.
	failingSince, lastFailureAt time.Duration
	// rotation spreads batches over equally good replicas.
	rotation int
}

func (s *shard) getStore() genpinv1.Store { return genpinv1.Store(s.store + 1) }

type replica struct {
	shard         *shard
	name, address string
	link          Link
	isInSync      bool
	isListed      bool
	lastListedAt  time.Duration
	// unansweredCount messages have been sent, and no answer has arrived since silentSince.
	unansweredCount int
	silentSince     time.Duration
	// Both flags are cleared by any answer.
	isDisconnected, isUnresponsive bool
	laggingUntil                   time.Duration
	latency                        latencyEstimate
}

// router is the loop's state towards the stores.
type router struct {
	shards        []*shard
	shardsByStore [storeCount][]*shard
	pendingShards []*shard
	// sentBatchCount is the total length of the shards' sent lists.
	sentBatchCount int
	lastBatchID    uint64
	freeBatches    []*batch
}

// connectStores starts with the replicas of the cluster file, until the coordinator lists others.
func (e *Executor) connectStores() {
	for store, kind := range cluster.StoreKinds {
		for index := range e.options.Config.GetStore(kind).ShardCount {
			s := &shard{store: store, index: index, lastFailureAt: -failureMemory}
			e.shards, e.shardsByStore[store] = append(e.shards, s), append(e.shardsByStore[store], s)
			for _, spec := range e.options.Config.ListReplicas(kind, index) {
				e.addReplica(s, spec.Name, spec.Address)
			}
		}
	}
}

func (e *Executor) getKeyShard(store int, key []byte) *shard {
	shards := e.shardsByStore[store]
	return shards[cluster.GetKeyBytesShard(key, len(shards))]
}

func (e *Executor) addReplica(s *shard, name, address string) *replica {
	r := &replica{shard: s, name: name, address: address, lastListedAt: e.now}
	s.replicas = append(s.replicas, r)
	e.connectReplica(r)
	return r
}

// connectReplica gives r a new link, and probes it so that the first read finds it connected.
func (e *Executor) connectReplica(r *replica) {
	r.link = e.connect(r.name, r.address, genpinv1.StoreService_Read_FullMethodName, func(response []byte, err error) {
		if err != nil {
			e.handleDisconnect(r, err)
			return
		}
		r.unansweredCount, r.silentSince = max(r.unansweredCount-1, 0), e.now
		r.isDisconnected, r.isUnresponsive = false, false
		e.handleResponse(r, response)
	})
	e.probeReplica(r)
}

func (e *Executor) sendToReplica(r *replica, message []byte) bool {
	if !r.link.Send(message, len(e.pendingShards) <= maxInlineShards) {
		return false
	}
	if r.unansweredCount++; r.unansweredCount == 1 {
		r.silentSince = e.now
	}
	e.metrics.messages[r.shard.store].Inc()
	return true
}

func (e *Executor) probeReplica(r *replica) {
	e.lastBatchID++
	e.sendToReplica(r, wire.AppendVarint(nil, wire.StoreMessageID, e.lastBatchID))
}

func (r *replica) getSilence(now time.Duration) time.Duration {
	if r.unansweredCount == 0 {
		return 0
	}
	return now - r.silentSince
}

// getRank orders replicas by preference, lowest first.
func (r *replica) getRank(now time.Duration) int {
	switch {
	case r.isDisconnected:
		return 5
	case now < r.laggingUntil:
		return 4
	case r.getSilence(now) > r.shard.latency.getTimeout():
		return 3
	case !r.isListed:
		return 2
	case !r.isInSync:
		return 1
	}
	return 0
}

// getCost orders replicas of one rank, lowest first. Between machines it weighs the unanswered messages by the
// square of the replica's latency, because a read waits for the slowest of its shards. See journal/scaling.md.
func (r *replica) getCost(isRemote bool) float64 {
	if !isRemote {
		return float64(r.unansweredCount)
	}
	latency := float64(r.latency.mean)
	return float64(r.unansweredCount+1) * latency * latency
}

// pickReplica returns the best replica that b has not tried, or nil.
func (s *shard) pickReplica(b *batch, now time.Duration, isRemote bool) *replica {
	var best *replica
	var bestRank int
	s.rotation++
	for i := range s.replicas {
		r := s.replicas[(i+s.rotation)%len(s.replicas)]
		if r.isUnresponsive || b.findDelivery(r) != nil {
			continue
		}
		if rank := r.getRank(now); best == nil || rank < bestRank || rank == bestRank && r.getCost(isRemote) < best.getCost(isRemote) {
			best, bestRank = r, rank
		}
	}
	return best
}

// isSilentFor reports whether every replica has failed, or has answered nothing for duration.
func (s *shard) isSilentFor(duration, now time.Duration) bool {
	return !slices.ContainsFunc(s.replicas, func(r *replica) bool {
		return !r.isDisconnected && !r.isUnresponsive && now >= r.laggingUntil && r.getSilence(now) < duration
	})
}

// applyRoutes adopts a route table. A shard that it does not mention keeps its routes.
func (e *Executor) applyRoutes(table *genpinv1.RouteTable) {
	isMentioned := map[*shard]bool{}
	for _, route := range table.Replicas {
		store := int(route.Store) - 1
		if store < 0 || store >= storeCount || int(route.Shard) >= len(e.shardsByStore[store]) {
			continue
		}
		s := e.shardsByStore[store][route.Shard]
		if !isMentioned[s] {
			isMentioned[s] = true
			for _, r := range s.replicas {
				r.isListed, r.isInSync = false, false
			}
		}
		var r *replica
		if i := slices.IndexFunc(s.replicas, func(r *replica) bool { return r.name == route.Node && r.address == route.Address }); i >= 0 {
			r = s.replicas[i]
		} else {
			r = e.addReplica(s, route.Node, route.Address)
		}
		r.isListed, r.isInSync = true, route.IsInSync
	}
}

// checkReplicas probes slow and disconnected replicas, reconnects silent ones and forgets those that are no longer listed.
func (e *Executor) checkReplicas() {
	for _, s := range e.shards {
		hasListed := slices.ContainsFunc(s.replicas, func(r *replica) bool { return r.isListed })
		for _, r := range slices.Clone(s.replicas) {
			if r.isListed || !hasListed {
				r.lastListedAt = e.now
			}
			// The estimate of a replica that gets no batches decays, so that it is tried again.
			if r.unansweredCount == 0 {
				r.latency.mean -= r.latency.mean / 16
			}
			switch silence := r.getSilence(e.now); {
			case e.now-r.lastListedAt > unlistedRetention:
				s.replicas = slices.DeleteFunc(s.replicas, func(other *replica) bool { return other == r })
				r.link.Close()
				e.handleDisconnect(r, errUnlisted)
			case silence > unresponsiveAfter:
				r.isUnresponsive = true
				r.link.Close()
				e.handleDisconnect(r, errSilent)
				e.connectReplica(r)
			case silence > healthPeriod/2 || r.isDisconnected:
				e.probeReplica(r)
			}
		}
	}
}

// resetSilenceTimers restarts every replica's silence after this process was paused, which says nothing about them.
func (e *Executor) resetSilenceTimers() {
	for _, s := range e.shards {
		for _, r := range s.replicas {
			r.silentSince = e.now
		}
	}
}
