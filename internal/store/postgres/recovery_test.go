package postgres_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/postgrestest"
	"github.com/bilmora/genpin/internal/store/postgres"
	"github.com/bilmora/genpin/storekit"
)

func connectDatabase(t *testing.T, databaseURL string) *pgx.Conn {
	connection, err := pgx.Connect(t.Context(), databaseURL)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close(context.Background()) })
	return connection
}

func executeSQL(t *testing.T, databaseURL, statements string) {
	connection := connectDatabase(t, databaseURL)
	_, err := connection.Exec(t.Context(), statements)
	require.NoError(t, err)
	require.NoError(t, connection.Close(t.Context()))
}

func newEmptyBatch(generation, floor uint64) *genpinv1.CommitBatch {
	return &genpinv1.CommitBatch{HistoryId: 1, AfterGeneration: generation - 1, ThroughGeneration: generation, Floor: floor}
}

// commitGarbage ends at generation 3, with one version that Collect can remove.
func commitGarbage(t *testing.T, backend *postgres.Backend) {
	commitGeneration(t, backend, 1, &genpinv1.Mutation{Key: []byte("k"), Value: []byte("old")})
	commitGeneration(t, backend, 2, &genpinv1.Mutation{Key: []byte("k"), Value: []byte("new")})
	require.NoError(t, backend.Commit(t.Context(), newEmptyBatch(3, 3)))
}

func requireCollected(t *testing.T, backend *postgres.Backend) {
	_, err := backend.Collect(t.Context(), 100)
	require.NoError(t, err)
	require.Zero(t, backend.GetStatistics().HistoryBytes)
}

func lookUpKey(t *testing.T, backend *postgres.Backend, generation uint64) error {
	return backend.Lookup(t.Context(), []storekit.Lookup{{Generation: generation, Key: []byte("k"), Subkeys: [][]byte{nil}}}, &storekit.Results{})
}

func TestLostCollectionIsRepeated(t *testing.T) {
	t.Parallel()
	database := postgrestest.Start(t)
	backend, _ := loadBackend(t, database.URL)
	commitGarbage(t, backend)
	restoreCopy := database.SaveColdCopy()
	_, err := backend.Load(t.Context())
	require.NoError(t, err)
	requireCollected(t, backend)

	restoreCopy()
	// The first attempt may fail on the closed connection, which an idle pool replaces without an error.
	for range 2 {
		require.ErrorIs(t, backend.Commit(t.Context(), newEmptyBatch(4, 3)), storekit.ErrUnavailable)
	}
	_, err = backend.Load(t.Context())
	require.NoError(t, err)
	require.NotZero(t, backend.GetStatistics().HistoryBytes)
	requireCollected(t, backend)
}

func TestSilentWriterConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	proxy := startProxy(t, postgrestest.Start(t).URL)
	backend, _ := loadBackend(t, proxy.URL)
	commitGeneration(t, backend, 1)
	proxy.silenceConnections()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	// The pool replaces the connection itself if that has been idle for a second.
	if err := backend.Commit(ctx, newEmptyBatch(2, 0)); err != nil {
		require.ErrorIs(t, err, storekit.ErrUnavailable)
		require.ErrorContains(t, err, "silent")
		_, err = backend.Load(ctx)
		require.NoError(t, err)
		commitGeneration(t, backend, 2)
	}
}

func TestSlowStatementOutlastsWatchdogAndRoleTimeouts(t *testing.T) {
	t.Parallel()
	database := postgrestest.Start(t)
	loadBackend(t, database.URL)
	executeSQL(t, database.URL, `
		CREATE FUNCTION public.delay_update() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(12); RETURN NEW; END';
		CREATE TRIGGER delay_update BEFORE UPDATE ON genpin_graph.state FOR EACH ROW EXECUTE FUNCTION public.delay_update();
		ALTER ROLE postgres SET statement_timeout = '5s';
		SELECT set_config(name, '5s', false) FROM pg_settings WHERE name = 'transaction_timeout';
		DO 'BEGIN ALTER ROLE postgres SET transaction_timeout FROM CURRENT; EXCEPTION WHEN undefined_object THEN END'`)
	backend, _ := loadBackend(t, database.URL)
	require.NoError(t, backend.Restore(t.Context(), &genpinv1.ReplicaState{HistoryId: 1, Generation: 1}, func() ([]byte, error) { return nil, io.EOF }))
}

func TestConnectionsLeaveAFormerPrimary(t *testing.T) {
	t.Parallel()
	former := postgrestest.Start(t)
	proxy := startProxy(t, former.URL)
	backend, _ := loadBackend(t, proxy.URL)
	commitGeneration(t, backend, 1)
	require.NoError(t, lookUpKey(t, backend, 1))
	promoted := former.StartStandby()
	executeSQL(t, promoted.URL, `SELECT pg_promote()`)
	proxy.setTarget(promoted.URL)

	_, err := backend.Load(t.Context())
	require.NoError(t, err)
	commitGeneration(t, backend, 2)
	require.NoError(t, lookUpKey(t, backend, 2))
	_, generation := loadBackend(t, promoted.URL)
	require.EqualValues(t, 2, generation)
}

func TestCorruptPageCausesARestore(t *testing.T) {
	t.Parallel()
	database := postgrestest.Start(t)
	backend, _ := loadBackend(t, database.URL)
	commitGarbage(t, backend)
	var path string
	require.NoError(t, connectDatabase(t, database.URL).QueryRow(t.Context(), `SELECT pg_relation_filepath('genpin_graph.versions')`).Scan(&path))
	database.Stop()
	require.NoError(t, os.WriteFile(filepath.Join(database.DataDirectory, path), []byte(strings.Repeat("x", 8192)), 0o600))
	database.Restart()
	_, err := backend.Load(t.Context())
	require.NoError(t, err)

	require.ErrorContains(t, lookUpKey(t, backend, 3), "XX001")
	_, err = backend.Collect(t.Context(), 100)
	require.ErrorIs(t, err, storekit.ErrUnavailable)
	_, err = backend.Load(t.Context())
	require.ErrorIs(t, err, storekit.ErrCorrupt)
	require.NoError(t, backend.Restore(t.Context(), &genpinv1.ReplicaState{}, func() ([]byte, error) { return nil, io.EOF }))
	commitGarbage(t, backend)
	requireCollected(t, backend)
	require.NoError(t, lookUpKey(t, backend, 3))
}

func TestTablesWorkInAPublication(t *testing.T) {
	t.Parallel()
	database := postgrestest.Start(t)
	backend, _ := loadBackend(t, database.URL)
	// These are the tables of the first release.
	executeSQL(t, database.URL, `
		SET search_path = genpin_graph;
		ALTER TABLE state REPLICA IDENTITY DEFAULT; ALTER TABLE versions REPLICA IDENTITY DEFAULT; ALTER TABLE garbage REPLICA IDENTITY DEFAULT;
		CREATE PUBLICATION everything FOR ALL TABLES`)
	_, err := backend.Load(t.Context())
	require.NoError(t, err)
	commitGarbage(t, backend)
	requireCollected(t, backend)
}

func TestSchemaOfAnotherRoleIsRefused(t *testing.T) {
	t.Parallel()
	database := postgrestest.Start(t)
	executeSQL(t, database.URL, `CREATE ROLE application; CREATE SCHEMA genpin_graph AUTHORIZATION application`)
	backend := openDatabase(t, database.URL).NewBackend("graph", &genpinv1.ShardIdentity{ClusterId: "test"})
	_, err := backend.Load(t.Context())
	require.ErrorContains(t, err, `belongs to role "application"`)
}

func TestObsoleteColumnOfAnEarlierReleaseIsIgnored(t *testing.T) {
	t.Parallel()
	database := postgrestest.Start(t)
	backend, _ := loadBackend(t, database.URL)
	commitGeneration(t, backend, 1)
	executeSQL(t, database.URL, `ALTER TABLE genpin_graph.state ADD COLUMN last_cut bytea DEFAULT '\x0801'`)
	loadState := func() *genpinv1.ReplicaState {
		state, err := backend.Load(t.Context())
		require.NoError(t, err)
		return state
	}
	require.EqualValues(t, 1, loadState().Generation)
	require.NoError(t, backend.Commit(t.Context(), newEmptyBatch(2, 0)))
	require.NoError(t, backend.Restore(t.Context(), loadState(), func() ([]byte, error) { return nil, io.EOF }))
	require.EqualValues(t, 2, loadState().Generation)
}
