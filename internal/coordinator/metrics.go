package coordinator

import (
	"math"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/node"
)

// statusCollector exports the coordinator's status. All metrics but the first two come from the leader only.
type statusCollector struct{ coordinator *coordinator }

// Describe declares nothing, because the set of metrics changes with leadership.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (s statusCollector) Collect(metrics chan<- prometheus.Metric) {
	emit := func(name, help string, value float64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("genpin_coordinator_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	status := s.coordinator.getStatus()
	emit("is_leader", "1 if this member leads the coordinator group.", node.ConvertBool[float64](status.Group.IsLeader), nil)
	emit("is_recovering", "1 while this member neither votes nor serves.", node.ConvertBool[float64](status.Group.IsRecovering), nil)
	if status.Publication == nil {
		return
	}
	emit("published_generation", "The newest published generation.", float64(status.Publication.PublishedGeneration), nil)
	emit("floor_generation", "The oldest readable generation.", float64(status.Publication.Floor), nil)
	emit("head_generation", "The newest generation of the outbox.", float64(status.HeadGeneration), nil)
	emit("trim_generation", "The newest generation that the outbox may discard.", float64(status.TrimGeneration), nil)
	if status.Staleness != nil {
		emit("staleness_seconds", "Staleness of the published generation; absent if unknown.", status.Staleness.AsDuration().Seconds(), nil)
	}
	for _, source := range status.Sources {
		labels := prometheus.Labels{"stream": source.Stream}
		lagSeconds := math.Inf(1)
		if source.Lag != nil {
			lagSeconds = source.Lag.AsDuration().Seconds()
		}
		emit("source_lag_seconds", "Lag of the stream behind its source; +Inf if unknown.", lagSeconds, labels)
		emit("source_max_lag_seconds", "The stream's max_source_lag.", source.MaxSourceLag.AsDuration().Seconds(), labels)
		emit("source_is_lagging", "1 while reads of the stream's data fail with SOURCE_LAGGING.",
			node.ConvertBool[float64](source.IsLagging), labels)
	}
	if blocker := status.Publication.Blocker; blocker.GetStore() != genpinv1.Store_STORE_UNSPECIFIED {
		emit("publication_blocked", "1 for the shard that holds publication back.", 1, newShardLabels(blocker.Store, blocker.Shard))
	}
	for _, replica := range status.Replicas {
		identity := replica.Report.Identity
		labels := newShardLabels(identity.Store, identity.Shard)
		labels["replica"] = identity.Node
		emit("replica_is_in_sync", "1 if the replica trails its newest sibling by at most 100 ms.", node.ConvertBool[float64](replica.IsInSync), labels)
		emit("replica_durable_generation", "The generation that the replica last reported.", float64(replica.Report.DurableGeneration), labels)
	}
}

func newShardLabels(store genpinv1.Store, shard uint32) prometheus.Labels {
	return prometheus.Labels{"store": apierror.GetStoreName(store), "shard": strconv.Itoa(int(shard))}
}
