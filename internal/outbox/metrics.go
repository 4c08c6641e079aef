package outbox

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/feed"
	"github.com/bilmora/genpin/internal/outbox/ingest"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/replication"
)

const metricPrefix = "genpin_outbox_"

type metrics struct {
	liveEvents, backfillEvents, proposedBytes prometheus.Counter
	duplicateRequests, forwardedRequests      prometheus.Counter
	cacheMisses, archiveFailures              prometheus.Counter
	appendSeconds, cutBytes                   prometheus.Histogram
}

func newMetrics(registry prometheus.Registerer) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix(metricPrefix, registry))
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		liveEvents:        newCounter("live_events_total", "Live events that this node has proposed as a leader."),
		backfillEvents:    newCounter("backfill_events_total", "Backfill events that this node has proposed as a leader."),
		proposedBytes:     newCounter("proposed_bytes_total", "Bytes of mutations that this node has proposed as a leader."),
		duplicateRequests: newCounter("duplicate_requests_total", "Append requests that had been applied before."),
		forwardedRequests: newCounter("forwarded_requests_total", "Requests that this node has sent on to a leader."),
		cacheMisses:       newCounter("subscription_cache_misses_total", "Reads of the logs for subscribers that were behind."),
		archiveFailures:   newCounter("archive_failures_total", "Failed attempts to list, extend or trim the archive."),
		appendSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "append_seconds", Help: "Time from a request's arrival at the leader to its acknowledgement.", Buckets: prometheus.ExponentialBuckets(0.001, 2, 12),
		}),
		cutBytes: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "cut_bytes", Help: "Size of the entries in each cut that this node has made.", Buckets: prometheus.ExponentialBucketsRange(512, sequencer.MaxCutBytes, 8),
		}),
	}
}

func (m *metrics) recordProposal(isBackfill bool, encoded *ingest.Encoder) {
	events := m.liveEvents
	if isBackfill {
		events = m.backfillEvents
	}
	events.Add(float64(encoded.EventCount))
	m.proposedBytes.Add(float64(encoded.GetSize()))
}

// registerGauges exports the state of the components.
func registerGauges(registry prometheus.Registerer, groups *groups, subscriptions *feed.Feed, admission *admission, setArchive *archive.Archive) {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix(metricPrefix, registry))
	addGauge := func(name, help string, labels prometheus.Labels, getValue func() uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 { return float64(getValue()) })
	}
	addGauge("head_generation", "The newest generation that this node knows.", nil, func() uint64 { return groups.cuts.GetHead().GetGeneration() })
	addGauge("available_generation", "The newest generation that this node can deliver.", nil, subscriptions.GetAvailableGeneration)
	addGauge("trim_generation", "Generations up to this one are no longer delivered.", nil, func() uint64 { return setArchive.GetTrimGeneration(groups.cuts.GetHeadCut()) })
	addGauge("archived_generation", "The newest generation that the archive of this node's set reaches from the shards' second-newest backups without a gap.", nil, func() uint64 {
		return setArchive.GetRestorableGeneration(groups.cuts.GetHeadCut())
	})
	addGauge("subscribers", "Open subscriptions.", nil, subscriptions.GetSubscriberCount)
	addGauge("queued_bytes", "Requests that are being admitted.", nil, admission.getQueuedBytes)
	addGauge("refusing_appends", "1 if the disk is nearly full, the outbox has the wrong disks or waits for backup_url, or another set has no serving node.", nil, func() uint64 { return node.ConvertBool[uint64](admission.checkWritable() != nil) })
	addGroupGauges := func(name string, group *replication.Group) {
		labels := prometheus.Labels{"group": name}
		addGauge("is_leader", "1 if this node leads the group.", labels, func() uint64 { return node.ConvertBool[uint64](group.GetTermState().IsLeader) })
		addGauge("is_recovering", "1 while this member of the group neither votes nor serves.", labels, func() uint64 { return node.ConvertBool[uint64](!group.GetTermState().Serving) })
		addGauge("log_bytes", "The size of the group's retained entries.", labels, func() uint64 { return group.GetStatus().LogBytes })
	}
	for _, member := range groups.allPartitions {
		addGroupGauges(member.name, member.group)
		addGauge("uncut_bytes", "Committed entries that no generation holds yet.", prometheus.Labels{"group": member.name}, func() uint64 {
			head := groups.cuts.GetHead()
			if positions := member.listUncutPositions(head.Cut); len(positions) > 0 {
				return positions[len(positions)-1].ByteCount - head.ByteCounts[member.index]
			}
			return 0
		})
	}
	if groups.sequencer != nil {
		addGroupGauges(groups.sequencerRoute.Name, groups.sequencer.group)
	}
}
