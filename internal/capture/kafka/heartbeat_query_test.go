package kafka

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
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

const (
	resetStatements = `DROP PUBLICATION IF EXISTS dbz_publication; DROP SCHEMA public CASCADE; CREATE SCHEMA public;
		CREATE TYPE state AS ENUM ('a', 'b'); CREATE TYPE color AS ENUM ('red'); CREATE DOMAIN checked AS state;`
	createTable       = "CREATE TABLE d (id int PRIMARY KEY, state state, color color);"
	createPartitioned = "CREATE TABLE d (id int PRIMARY KEY, state state) PARTITION BY LIST (id);"
	publishAll        = "CREATE PUBLICATION dbz_publication FOR ALL TABLES WITH (publish_via_partition_root);"
	publishOne        = "CREATE PUBLICATION dbz_publication FOR TABLE d WITH (publish_via_partition_root);"
)

// startHeartbeats returns a function that runs setup, a heartbeat, each line of statements as a transaction, and another
// heartbeat. It returns the cause with which that stops capture. The heartbeats have a role without privileges.
func startHeartbeats(t *testing.T) (runChange func(setup, statements string) error) {
	connection, err := pgx.Connect(t.Context(), postgrestest.Start(t).URL)
	require.NoError(t, err)
	execute := func(statements string) {
		_, err := connection.Exec(t.Context(), statements)
		require.NoError(t, err, statements)
	}
	execute("CREATE ROLE connector")
	query := readHeartbeatQuery(t)
	return func(setup, statements string) error {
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
		execute(resetStatements + setup)
		require.NoError(t, addHeartbeat(), setup)
		for line := range strings.Lines(statements) {
			execute(line)
		}
		return addHeartbeat()
	}
}

// K1721, K1780, K1781, K1782
func TestDocumentedHeartbeatShowsTheDDLThatChangesItems(t *testing.T) {
	const rename = "ALTER TYPE state RENAME VALUE 'a' TO 'c'"
	checkHeartbeatCases(t, []heartbeatCase{
		{createTable + publishAll, rename, "enum was renamed"},
		{"CREATE TABLE d (id int, state checked[]);" + publishAll, rename, "enum was renamed"},
		{createTable + publishAll, "ALTER TYPE state ADD VALUE 'c' BEFORE 'b'; ALTER TYPE color RENAME VALUE 'red' TO 'blue'", ""},
		{createTable + publishAll, "ALTER TYPE state RENAME TO status; ALTER TABLE d DROP color, ADD color text", ""},
		{createTable + publishAll, "ALTER TABLE d DROP state, ADD state text", "has given the name"},
		{createTable + publishOne, "ALTER PUBLICATION dbz_publication SET TABLE d", ""},
		{createTable + publishOne, "ALTER PUBLICATION dbz_publication DROP TABLE d", "is not in the publication"},
		{createTable + publishOne, "ALTER PUBLICATION dbz_publication SET TABLE d WHERE (id > 0)", "is not in the publication"},
		{createTable + publishOne, "ALTER PUBLICATION dbz_publication DROP TABLE d\nALTER PUBLICATION dbz_publication ADD TABLE d", "has left"},
		{createTable + publishAll, "ALTER PUBLICATION dbz_publication SET (publish = 'insert, update, truncate')", "is not in the publication"},
		{createTable + "CREATE PUBLICATION dbz_publication FOR TABLES IN SCHEMA public", "CREATE TABLE other ()", ""},
		{createTable + publishAll, "CREATE TABLE p (LIKE d) PARTITION BY LIST (id); ALTER TABLE p ATTACH PARTITION d DEFAULT", "map that table"},
		{createPartitioned + publishAll, "CREATE TABLE d1 PARTITION OF d DEFAULT\nALTER TABLE d1 RENAME TO d2; GRANT SELECT ON d2 TO connector", ""},
		{createPartitioned + publishAll, "CREATE TABLE d1 (LIKE d); ALTER TABLE d ATTACH PARTITION d1 DEFAULT", ""},
		{createPartitioned + publishAll, "CREATE TABLE d1 (LIKE d)\nINSERT INTO d1 VALUES (1)\nALTER TABLE d ATTACH PARTITION d1 DEFAULT", "may have rows"},
	})
}

// K1810
func TestDDLThatIsUndoneBetweenTwoHeartbeatsStopsCapture(t *testing.T) {
	const (
		withPartition    = createPartitioned + "CREATE TABLE d1 PARTITION OF d DEFAULT;" + publishOne
		asPartition      = "CREATE TABLE p (id int) PARTITION BY LIST (id); CREATE TABLE d PARTITION OF p DEFAULT;"
		reattach         = "ALTER TABLE p DETACH PARTITION d; ALTER TABLE p ATTACH PARTITION d DEFAULT"
		alterPublication = "ALTER PUBLICATION dbz_publication "
	)
	// PostgreSQL renumbers the labels when a float4 has no room between two.
	var addLabels strings.Builder
	for index := range 40 {
		fmt.Fprintf(&addLabels, "ALTER TYPE state ADD VALUE 'c%d' BEFORE 'b'\n", index)
	}
	checkHeartbeatCases(t, []heartbeatCase{
		{withPartition, "ALTER TABLE d DETACH PARTITION d1; ALTER TABLE d ATTACH PARTITION d1 DEFAULT", "attached again"},
		{asPartition + "CREATE PUBLICATION dbz_publication FOR TABLE p", reattach, "has left"},
		{asPartition + publishOne, reattach, ""},
		{createTable + publishAll, alterPublication + "SET (publish = 'insert');" + alterPublication + "SET (publish = 'insert, update, delete, truncate')", "other options"},
		{createTable + publishAll, alterPublication + "SET (publish_via_partition_root = false)", ""},
		{createTable + publishOne, alterPublication + "OWNER TO connector; ALTER TABLE d OWNER TO connector", ""},
		{createTable + publishAll, "ALTER TABLE d RENAME TO x; ALTER TABLE x RENAME TO d", "another name"},
		{createTable + publishAll, "CREATE SCHEMA s; ALTER TABLE d SET SCHEMA s; ALTER TABLE s.d SET SCHEMA public; DROP SCHEMA s", "another name"},
		{createTable + publishAll, "ALTER TYPE state RENAME VALUE 'a' TO 'c'; ALTER TYPE state RENAME VALUE 'c' TO 'a'", "enum was renamed"},
		{createTable + publishAll, addLabels.String(), ""},
		{createTable + publishOne, "GRANT SELECT ON d TO connector; CREATE INDEX ON d (state)\nVACUUM (FULL, FREEZE, ANALYZE)", ""},
		{createTable + publishOne, "ALTER TABLE d ADD note text, ADD CHECK (id > 0), REPLICA IDENTITY FULL, SET (fillfactor = 50)", ""},
		{withPartition, "ALTER TABLE d1 RENAME TO d2; ALTER TABLE d2 OWNER TO connector\nVACUUM (FULL, FREEZE) pg_inherits", ""},
	})
}

// K1811
func TestTableThatKeepsAnEntryOfThePublicationStopsNothing(t *testing.T) {
	const addSchema = "ALTER PUBLICATION dbz_publication ADD TABLES IN SCHEMA public;"
	checkHeartbeatCases(t, []heartbeatCase{
		{createTable + publishOne, addSchema, ""},
		{createTable + publishOne + addSchema, "ALTER PUBLICATION dbz_publication DROP TABLES IN SCHEMA public", ""},
		{createTable + publishOne + addSchema, "ALTER PUBLICATION dbz_publication DROP TABLE d", ""},
		{createTable + publishOne, "ALTER PUBLICATION dbz_publication DROP TABLE d\n" + addSchema, "has left"},
	})
}

// heartbeatCase has a part of the expected cause of the stop, or "" if capture continues.
type heartbeatCase struct{ setup, change, expected string }

func checkHeartbeatCases(t *testing.T, cases []heartbeatCase) {
	runChange := startHeartbeats(t)
	for _, test := range cases {
		if err := runChange(test.setup, test.change); test.expected == "" {
			assert.NoError(t, err, test.change)
		} else {
			assert.ErrorContains(t, err, test.expected, test.change)
		}
	}
}

// K1722. This test is expected to fail, and is skipped if it does.
func TestEmptyPartitionThatIsAttachedOrDroppedStopsNothing(t *testing.T) {
	runChange := startHeartbeats(t)
	err := errors.Join(
		runChange(createPartitioned+"CREATE TABLE d1 (LIKE d);"+publishAll, "ALTER TABLE d ATTACH PARTITION d1 DEFAULT"),
		runChange(createPartitioned+"CREATE TABLE d1 PARTITION OF d DEFAULT;"+publishAll, "DROP TABLE d1"))
	if err != nil {
		require.ErrorContains(t, err, "gained or lost a partition")
		t.Skipf("expected failure: %v", err)
	}
}

// K1783. This test is expected to fail, and is skipped if it does.
func TestChangeOfWhatNoHeartbeatHasListedStopsCapture(t *testing.T) {
	runChange := startHeartbeats(t)
	labelErr := runChange(createTable+publishAll, "ALTER TYPE state ADD VALUE 'c'\nINSERT INTO d VALUES (1, 'c')\nALTER TYPE state RENAME VALUE 'c' TO 'd'")
	partitionErr := runChange(createPartitioned+publishOne, "CREATE TABLE d1 (LIKE d); INSERT INTO d1 VALUES (1); ALTER TABLE d ATTACH PARTITION d1 DEFAULT")
	if labelErr == nil || partitionErr == nil {
		t.Skipf("expected failure: the stop for the label is %v, and for the partition %v", labelErr, partitionErr)
	}
}

// K1784. This test is expected to fail, and is skipped if it does.
func TestUndoneDDLWithoutARowVersionStopsCapture(t *testing.T) {
	runChange := startHeartbeats(t)
	var unnoticed []string
	for _, test := range []struct{ setup, change string }{
		{createTable, "ALTER SCHEMA public RENAME TO s; INSERT INTO s.d VALUES (1); ALTER SCHEMA s RENAME TO public"},
		{createTable, "ALTER TABLE d SET UNLOGGED; INSERT INTO d VALUES (1); ALTER TABLE d SET LOGGED"},
		{createTable, "ALTER TABLE d RENAME TO x; INSERT INTO x VALUES (1); ALTER TABLE x RENAME TO d; ALTER TABLE d OWNER TO connector"},
		{createPartitioned, "CREATE TABLE d1 PARTITION OF d DEFAULT; INSERT INTO d VALUES (1); DROP TABLE d1"},
	} {
		if runChange(test.setup+publishAll, test.change) == nil {
			unnoticed = append(unnoticed, test.change)
		}
	}
	if len(unnoticed) > 0 {
		t.Skipf("expected failure: capture continues after %q", unnoticed)
	}
}
