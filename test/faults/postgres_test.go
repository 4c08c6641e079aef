package faults

import (
	"testing"
	"time"

	"github.com/bilmora/genpin/internal/postgrestest"
	"github.com/bilmora/genpin/test/faults/scheduletest"
)

// runWithPostgres runs a schedule with the feature store in PostgreSQL, beside the built-in graph and document stores.
func runWithPostgres(t *testing.T, nameOrPath string, selected scheduletest.Case) {
	database := postgrestest.Start(t, "fsync=on")
	runSchedule(t, nameOrPath, selected.AddOverrides(
		"cluster_settings.stores.feature.engine=postgres", "cluster_settings.stores.feature.postgres_url="+database.URL,
	))
}

func TestPostgresFeatureStore(t *testing.T) {
	runWithPostgres(t, "random", scheduletest.CasesBySchedule["random"])
}

func TestPostgresReplicasRecoverFromOldAndEmptySchemas(t *testing.T) {
	runWithPostgres(t, "testdata/postgres/lost-data.yaml", scheduletest.Case{Duration: 4 * time.Second})
}

func TestScenarioWithoutDataFilesRunsNoStep(t *testing.T) {
	runWithPostgres(t, "testdata/postgres/no-data-files.yaml", scheduletest.Case{Duration: time.Second, RequiredFigures: []string{"skipped_scenario_count"}})
}
