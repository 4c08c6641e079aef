package kafka

import (
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/postgrestest"
)

// readHeartbeatQuery returns the query of docs/capture-kafka.md, changed to return its message.
func readHeartbeatQuery(t *testing.T) string {
	manual, err := os.ReadFile("../../../docs/capture-kafka.md")
	require.NoError(t, err)
	_, query, isFound := strings.Cut(string(manual), "heartbeat.action.query=SELECT pg_logical_emit_message(true, 'genpin', ")
	require.True(t, isFound)
	query, _, _ = strings.Cut(query, "\n")
	return "SELECT (" + query
}

// K1721, K1780, K1781, K1782
func TestDocumentedHeartbeatShowsTheDDLThatChangesItems(t *testing.T) {
	const (
		reset = `DROP PUBLICATION IF EXISTS dbz_publication; DROP SCHEMA public CASCADE; CREATE SCHEMA public;
			CREATE TYPE state AS ENUM ('a', 'b'); CREATE TYPE color AS ENUM ('red'); CREATE DOMAIN checked AS state;`
		table       = "CREATE TABLE d (id int PRIMARY KEY, state state, color color);"
		partitioned = "CREATE TABLE d (id int PRIMARY KEY, state state) PARTITION BY LIST (id);"
		publishAll  = "CREATE PUBLICATION dbz_publication FOR ALL TABLES WITH (publish_via_partition_root);"
		publishOne  = "CREATE PUBLICATION dbz_publication FOR TABLE d;"
		rename      = "ALTER TYPE state RENAME VALUE 'a' TO 'c'"
	)
	database := postgrestest.Start(t)
	connection, err := pgx.Connect(t.Context(), database.URL)
	require.NoError(t, err)
	execute := func(statements string) {
		_, err := connection.Exec(t.Context(), statements)
		require.NoError(t, err, statements)
	}
	execute("CREATE ROLE connector")
	query := readHeartbeatQuery(t)
	// A line break in a change ends a transaction.
	for _, test := range []struct{ setup, change, expected string }{
		{table + publishAll, rename, "enum was renamed"},
		{"CREATE TABLE d (id int, state checked[]);" + publishAll, rename, "enum was renamed"},
		{table + publishAll, "ALTER TYPE state ADD VALUE 'c' BEFORE 'b'; ALTER TYPE color RENAME VALUE 'red' TO 'blue'", ""},
		{table + publishAll, "ALTER TYPE state RENAME TO status; ALTER TABLE d DROP color, ADD color text", ""},
		{table + publishAll, "ALTER TABLE d DROP state, ADD state text", "has given the name"},
		{table + publishOne, "ALTER PUBLICATION dbz_publication SET TABLE d", ""},
		{table + publishOne, "ALTER PUBLICATION dbz_publication DROP TABLE d", "is not in the publication"},
		{table + publishOne, "ALTER PUBLICATION dbz_publication SET TABLE d WHERE (id > 0)", "is not in the publication"},
		{table + publishOne, "ALTER PUBLICATION dbz_publication DROP TABLE d\nALTER PUBLICATION dbz_publication ADD TABLE d", "has left"},
		{table + publishAll, "ALTER PUBLICATION dbz_publication SET (publish = 'insert, update, truncate')", "is not in the publication"},
		{table + "CREATE PUBLICATION dbz_publication FOR TABLES IN SCHEMA public", "CREATE TABLE other ()", ""},
		{table + publishAll, "CREATE TABLE p (LIKE d) PARTITION BY LIST (id); ALTER TABLE p ATTACH PARTITION d DEFAULT", "map that table"},
		{partitioned + publishAll, "CREATE TABLE d1 PARTITION OF d DEFAULT\nALTER TABLE d1 RENAME TO d2; GRANT SELECT ON d2 TO connector", ""},
		{partitioned + publishAll, "CREATE TABLE d1 (LIKE d); ALTER TABLE d ATTACH PARTITION d1 DEFAULT", ""},
		{partitioned + publishAll, "CREATE TABLE d1 (LIKE d)\nINSERT INTO d1 VALUES (1)\nALTER TABLE d ATTACH PARTITION d1 DEFAULT", "may have rows"},
	} {
		f := newCatalogFixture(t)
		f.converter = newTestConverter(t, namedMapping)
		addHeartbeat := func() error {
			var content []byte
			execute("SET ROLE connector")
			defer execute("RESET ROLE")
			require.NoError(t, connection.QueryRow(t.Context(), query).Scan(&content))
			catalog := f.converter.parseCatalog(content)
			require.NotNil(t, catalog, "%s", content)
			return f.addCatalog(&change{catalog: catalog, logPosition: 1})
		}
		execute(reset + test.setup)
		require.NoError(t, addHeartbeat(), test.setup)
		for statements := range strings.Lines(test.change) {
			execute(statements)
		}
		if err := addHeartbeat(); test.expected == "" {
			require.NoError(t, err, test.change)
		} else {
			require.ErrorContains(t, err, test.expected, test.change)
		}
	}
}
