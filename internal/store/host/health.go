package host

import genpinv1 "github.com/bilmora/genpin/api/genpin/v1"

// maxStalledTicks is how long a shard may commit nothing while newer generations exist. It exceeds the time that a
// subscription takes to fail over.
const maxStalledTicks = 30

// shardHealth is what the health check knows about one shard. It is a pure state machine that is driven by ticks.
type shardHealth struct {
	// isRequired is false for a shard that is being moved to the running host, until it first serves.
	isRequired   bool
	generation   uint64
	stalledTicks int
}

func (s *shardHealth) observeTick(generation, headGeneration uint64) {
	if generation != s.generation || generation >= headGeneration {
		s.stalledTicks = 0
	} else {
		s.stalledTicks++
	}
	s.generation = generation
}

// observePhase returns whether the shard lets the host pass its health check.
func (s *shardHealth) observePhase(phase genpinv1.ReplicaPhase, isReadable bool) bool {
	s.isRequired = s.isRequired || isReadable
	switch {
	case !s.isRequired:
		return true
	case !isReadable || phase == genpinv1.ReplicaPhase_REPLICA_PHASE_DISK_FULL:
		return false
	case phase == genpinv1.ReplicaPhase_REPLICA_PHASE_HISTORY_FULL:
		// The pause is intended, and every replica of the shard makes it.
		s.stalledTicks = 0
	}
	return s.stalledTicks < maxStalledTicks
}

// updateHealthLocked makes the host fail its health check if a shard cannot be read or cannot commit. The other shards
// still answer, because gateways route by shard.
func (h *Host) updateHealthLocked() {
	isHealthy := true
	for _, held := range h.shards.Load().held {
		current := held.GetView()
		isReadable := current.Generation > 0 && held.CheckReadable(current) == nil
		isHealthy = held.health.observePhase(held.GetPhase(), isReadable) && isHealthy
	}
	h.node.SetServing(isHealthy)
}
