package faults

import (
	"slices"
	"testing"

	"github.com/bilmora/genpin/internal/postgrestest"
)

// TestPostgresFeatureStore runs the random schedule with the feature store in PostgreSQL, beside the built-in graph
// and document stores.
func TestPostgresFeatureStore(t *testing.T) {
	database := postgrestest.Start(t)
	selected := casesBySchedule["random"]
	selected.overrides = slices.Concat(selected.overrides, []string{
		"cluster_settings.stores.feature.engine=postgres", "cluster_settings.stores.feature.postgres_url=" + database.URL,
	})
	runSchedule(t, "random", selected)
}
