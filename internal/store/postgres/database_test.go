package postgres_test

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/postgrestest"
	"github.com/bilmora/genpin/internal/store/postgres"
)

func openDatabase(t *testing.T, databaseURL string) *postgres.Database {
	database, err := postgres.Open(databaseURL)
	require.NoError(t, err)
	t.Cleanup(database.Close)
	return database
}

// The server allows fewer connections than there are shards, and fewer than the pools would open. The names of the
// shards differ only beyond PostgreSQL's limit for an identifier.
func TestShardsWithLongNamesShareFewConnections(t *testing.T) {
	t.Parallel()
	database := openDatabase(t, postgrestest.Start(t, "max_connections=6").URL)
	var backends []*postgres.Backend
	for shard := range uint32(12) {
		name := fmt.Sprintf("%s_shard_%d", strings.Repeat("n", 63), shard)
		backend := database.NewBackend(name, &genpinv1.ShardIdentity{ClusterId: "test", Shard: shard})
		_, err := backend.Load(t.Context())
		require.NoError(t, err)
		commitGarbage(t, backend)
		backends = append(backends, backend)
	}
	var reading sync.WaitGroup
	for _, backend := range backends {
		reading.Go(func() {
			for range 50 {
				assert.NoError(t, lookUpKey(t, backend, 3))
			}
		})
	}
	reading.Wait()
}

func TestStateRowIsFoundWithoutPassingItsOldVersions(t *testing.T) {
	t.Parallel()
	server := postgrestest.Start(t)
	backend, _ := loadBackend(t, server.URL)
	_, err := connectDatabase(t, server.URL).Exec(t.Context(), `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`)
	require.NoError(t, err)
	observer := connectDatabase(t, server.URL)
	// countBlocks returns how many blocks of the table have been read. A session reports them before it ends.
	countBlocks := func() (blockCount int) {
		_, err := observer.Exec(t.Context(), `SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
			WHERE backend_type = 'client backend' AND state = 'idle'`)
		require.NoError(t, err)
		require.NoError(t, observer.QueryRow(t.Context(), `SELECT pg_stat_get_blocks_fetched('genpin_graph.state'::regclass)`).Scan(&blockCount))
		return blockCount
	}
	const oldVersionCount = 3000
	_, err = observer.Exec(t.Context(), fmt.Sprintf(`DO $$ BEGIN FOR i IN 1..%d LOOP
		UPDATE genpin_graph.state SET generation = i, history_id = 1, control = decode(repeat('f80700', 300), 'hex'); END LOOP; END $$;
		SELECT pg_stat_force_next_flush()`, oldVersionCount))
	require.NoError(t, err)
	initialCount := countBlocks()

	_, err = backend.Load(t.Context())
	require.NoError(t, err)
	const roundCount = 10
	for generation := uint64(oldVersionCount + 1); generation <= oldVersionCount+roundCount; generation++ {
		commitGeneration(t, backend, generation, &genpinv1.Mutation{Key: []byte("k"), Value: []byte("v")})
		require.NoError(t, lookUpKey(t, backend, generation))
	}
	// The old versions fill about 400 blocks.
	blockCount := countBlocks() - initialCount
	assert.Greater(t, blockCount, roundCount)
	assert.Less(t, blockCount, 30*roundCount)
}

func TestNewConnectionUsesTheRotatedPasswordFile(t *testing.T) {
	t.Parallel()
	serverURL, err := url.Parse(postgrestest.Start(t).URL)
	require.NoError(t, err)
	password, _ := serverURL.User.Password()
	serverURL.User = url.User(serverURL.User.Username())
	path := filepath.Join(t.TempDir(), "passwords")
	require.NoError(t, os.WriteFile(path, []byte("*:*:*:*:expired"), 0o600))
	database := openDatabase(t, serverURL.String()+"&passfile="+path)

	require.NoError(t, os.WriteFile(path, []byte("*:*:*:*:"+password), 0o600))
	_, err = database.NewBackend("replica", &genpinv1.ShardIdentity{ClusterId: "test"}).Load(t.Context())
	require.NoError(t, err)
}
