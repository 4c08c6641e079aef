package pgcredentials_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/pgcredentials"
)

func TestReloadReadsTheRotatedPasswordFile(t *testing.T) {
	t.Setenv("PGPASSWORD", "")
	path := filepath.Join(t.TempDir(), "passwords")
	require.NoError(t, os.WriteFile(path, []byte("*:*:*:*:first"), 0o600))
	connectionString := "host=127.0.0.1 passfile=" + path
	config, err := pgconn.ParseConfig(connectionString)
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(path, []byte("*:*:*:*:second"), 0o600))
	pgcredentials.Reload(config, connectionString)
	require.Equal(t, "second", config.Password)

	require.NoError(t, os.Remove(path))
	pgcredentials.Reload(config, connectionString)
	require.Equal(t, "second", config.Password)
}
