package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/bilmora/genpin/internal/postgrestest"
)

// runWithPostgres runs a schedule with the feature store in PostgreSQL, beside the built-in graph and document stores.
func runWithPostgres(t *testing.T, nameOrPath string, selected testCase) {
	database := postgrestest.Start(t, "fsync=on")
	selected.overrides = slices.Concat(selected.overrides, []string{
		"cluster_settings.stores.feature.engine=postgres", "cluster_settings.stores.feature.postgres_url=" + database.URL,
	})
	runSchedule(t, nameOrPath, selected)
}

func TestPostgresFeatureStore(t *testing.T) {
	runWithPostgres(t, "random", casesBySchedule["random"])
}

func TestPostgresReplicasRecoverFromOldAndEmptySchemas(t *testing.T) {
	runWithPostgres(t, "testdata/postgres/lost-data.yaml", testCase{duration: 4 * time.Second})
}

func TestScenarioWithoutDataFilesRunsNoStep(t *testing.T) {
	runWithPostgres(t, "testdata/postgres/no-data-files.yaml", testCase{duration: time.Second, requiredFigures: []string{"skipped_scenario_count"}})
}
