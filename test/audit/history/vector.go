package history

import genpinv1 "github.com/bilmora/genpin/api/genpin/v1"

// VectorName is the named vector of a recorded cluster.
const VectorName = "second"

// GetVectorMetric returns the metric of the vector called name, if the default vector has defaultMetric. They differ.
func GetVectorMetric(defaultMetric genpinv1.Metric, name string) genpinv1.Metric {
	switch {
	case name == "":
		return defaultMetric
	case defaultMetric == genpinv1.Metric_METRIC_COSINE:
		return genpinv1.Metric_METRIC_INNER_PRODUCT
	}
	return genpinv1.Metric_METRIC_COSINE
}
