package indexer

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bilmora/genpin/internal/node"
)

// collector exports the manifest, on the hosts of shard 0.
type collector struct{ indexer *Indexer }

// Describe sends nothing, which makes the collector unchecked.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(output chan<- prometheus.Metric) {
	for _, status := range c.indexer.listStatuses() {
		entry := status.Entry
		labels := prometheus.Labels{"kind": formatEnum(entry.Kind.String(), "INDEX_KIND_"), "name": entry.Name}
		emit := func(name, help string, value float64) {
			output <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.GaugeValue, value)
		}
		emit("genpin_store_index_is_active", "1 if searches use a definition, 0 while they are exact.", node.ConvertBool[float64](entry.Active != nil))
		emit("genpin_store_index_target_recall", "The recall in the schema.", status.TargetRecall)
		calibration := entry.Calibration
		for _, measurement := range calibration.GetMeasurements() {
			labels["queries"] = formatEnum(measurement.QueryClass.String(), "QUERY_CLASS_")
			emit("genpin_store_index_recall", "The mean recall of sampled queries after the last calibration.", measurement.Recall)
			emit("genpin_store_index_recall_p05", "The 5th percentile of their recall.", measurement.RecallP05)
			if measurement.PreviousRecall != 0 {
				emit("genpin_store_index_previous_recall", "Their mean recall before the last calibration.", measurement.PreviousRecall)
			}
		}
		if calibration != nil {
			const help = "The effort of a search. One more takes about 10% longer."
			labels["queries"] = "unfiltered"
			emit("genpin_store_index_effort", help, float64(calibration.Effort))
			labels["queries"] = "filtered"
			emit("genpin_store_index_effort", help, float64(calibration.FilteredEffort))
		}
	}
}

func formatEnum(name, prefix string) string { return strings.ToLower(strings.TrimPrefix(name, prefix)) }
