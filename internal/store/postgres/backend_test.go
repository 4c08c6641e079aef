package postgres_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/postgrestest"
	"github.com/bilmora/genpin/internal/store/postgres"
	"github.com/bilmora/genpin/storekit"
)

// loadBackend returns a Backend for the node "graph", and its generation. Loading must take less than 30 seconds.
func loadBackend(t *testing.T, databaseURL string) (*postgres.Backend, uint64) {
	backend := openDatabase(t, databaseURL).NewBackend("graph", &genpinv1.ShardIdentity{ClusterId: "test"})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	state, err := backend.Load(ctx)
	require.NoError(t, err)
	return backend, state.Generation
}

func commitGeneration(t *testing.T, backend *postgres.Backend, generation uint64, mutations ...*genpinv1.Mutation) {
	encoded, err := proto.Marshal(&genpinv1.MutationList{Mutations: mutations})
	require.NoError(t, err)
	require.NoError(t, backend.Commit(t.Context(), &genpinv1.CommitBatch{
		HistoryId: 1, AfterGeneration: generation - 1, ThroughGeneration: generation,
		Slices: []*genpinv1.GenerationSlice{{Generation: generation, LiveMutations: encoded}},
	}))
}

// To the server, a host that died inside a transaction is a connection that stays open and silent.
func TestLoadEndsTheTransactionOfADeadHost(t *testing.T) {
	t.Parallel()
	database := postgrestest.Start(t)
	backend, _ := loadBackend(t, database.URL)
	commitGeneration(t, backend, 1)
	for name, statements := range map[string]string{
		"commit":  `SELECT * FROM state FOR UPDATE; UPDATE state SET generation = 2`,
		"restore": `TRUNCATE state, versions, garbage`,
	} {
		abandoned, err := pgx.Connect(t.Context(), database.URL)
		require.NoError(t, err)
		defer abandoned.Close(t.Context())
		_, err = abandoned.Exec(t.Context(), `SET search_path = genpin_graph; BEGIN; `+statements)
		require.NoError(t, err)
		_, generation := loadBackend(t, database.URL)
		require.EqualValues(t, 1, generation, name)
		_, err = abandoned.Exec(t.Context(), `COMMIT`)
		require.Error(t, err, name)
	}
}

func TestLookupKeepsItsLimits(t *testing.T) {
	t.Parallel()
	backend, _ := loadBackend(t, postgrestest.Start(t).URL)
	newPut := func(subkey string, size int) *genpinv1.Mutation {
		return &genpinv1.Mutation{Key: []byte("k"), Subkey: []byte(subkey), Value: make([]byte, size)}
	}
	commitGeneration(t, backend, 1, newPut("", 10), newPut("e1", 98), newPut("e2", 98), newPut("e6", 0))
	commitGeneration(t, backend, 2, newPut("e3", 0), newPut("e4", 0), newPut("e5", 0))
	for limits, expected := range map[[2]int]string{
		{0, 0}:   `,e1,e2,e6 false "" 0`,
		{5, 0}:   ` false "" 10`,
		{50, 0}:  ` false "" 110`,
		{110, 0}: `,e1 true "" 0`,
		{999, 2}: `,e1,e2 true "e4" 0`,
	} {
		lookup := storekit.Lookup{
			Generation: 1, Key: []byte("k"), Subkeys: [][]byte{nil}, ScanLimit: 10, ScanPrefix: []byte("e"),
			ByteLimit: limits[0], VersionLimit: limits[1],
		}
		var results storekit.Results
		require.NoError(t, backend.Lookup(t.Context(), []storekit.Lookup{lookup}, &results))
		var response genpinv1.StoreReadResponse
		require.NoError(t, proto.Unmarshal(results.Buffer, &response))
		result := response.Lookups[0]
		var subkeys []string
		for _, row := range result.Rows {
			subkeys = append(subkeys, string(row.Subkey))
		}
		actual := fmt.Sprintf("%s %t %q %d", strings.Join(subkeys, ","), result.HasMore, result.ScannedThrough, result.RequiredBytes)
		require.Equal(t, expected, actual, "byte and version limits %v", limits)
	}
}

func TestScanPassesNoDeadRowsBeyondItsPrefix(t *testing.T) {
	t.Parallel()
	database := postgrestest.Start(t)
	loadBackend(t, database.URL)
	connection, err := pgx.Connect(t.Context(), database.URL)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	// The open transaction keeps the dead rows in the index, and its statistics unflushed.
	_, err = connection.Exec(t.Context(), `
		BEGIN; SET search_path = genpin_graph; SET enable_seqscan = off; SET enable_bitmapscan = off; SET plan_cache_mode = force_generic_plan;
		INSERT INTO versions SELECT 'hub', ('b' || number)::bytea, 1, false, '' FROM generate_series(1, 1000) AS number;
		DELETE FROM versions;
		INSERT INTO versions SELECT 'hub', decode(subkey, 'hex'), 1, false, '' FROM unnest(ARRAY['61', '61ff', '61ffff', 'ff', 'ffff']) AS subkey`)
	require.NoError(t, err)
	for prefix, expectedCount := range map[string]int{"a": 3, "a\xff": 2, "\xff": 2} {
		var rowCount int
		require.NoError(t, connection.QueryRow(t.Context(), `SELECT count(*) FROM scan_rows('hub', 1, $1, $1, 10, 10, 100)`, []byte(prefix)).Scan(&rowCount))
		require.Equal(t, expectedCount, rowCount, "prefix %q", prefix)
	}
	var entryCount int
	require.NoError(t, connection.QueryRow(t.Context(), `SELECT pg_stat_get_xact_tuples_returned('versions_by_key'::regclass)`).Scan(&entryCount))
	require.Less(t, entryCount, 100)
}
