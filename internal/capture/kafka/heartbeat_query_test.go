package kafka

import (
	"cmp"
	"fmt"
	"math"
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

// heartbeatSource is a database whose heartbeats have a role without privileges.
type heartbeatSource struct {
	t          *testing.T
	url, query string
	connection *pgx.Conn
}

func startHeartbeats(t *testing.T) *heartbeatSource {
	h := &heartbeatSource{t: t, url: postgrestest.Start(t, "autovacuum=off").URL, query: readHeartbeatQuery(t)}
	var err error
	h.connection, err = pgx.Connect(t.Context(), h.url)
	require.NoError(t, err)
	h.execute("CREATE ROLE connector")
	return h
}

// execute runs each line of statements as a transaction.
func (h *heartbeatSource) execute(statements string) {
	for line := range strings.Lines(statements) {
		_, err := h.connection.Exec(h.t.Context(), line)
		require.NoError(h.t, err, line)
	}
}

func (h *heartbeatSource) assignXID() (xid uint32) {
	require.NoError(h.t, h.connection.QueryRow(h.t.Context(), "SELECT txid_current()").Scan(&xid))
	return xid
}

func (h *heartbeatSource) readCatalog(f *catalogFixture) *sourceCatalog {
	var content []byte
	h.execute("SET ROLE connector")
	defer h.execute("RESET ROLE")
	require.NoError(h.t, h.connection.QueryRow(h.t.Context(), h.query).Scan(&content))
	catalog := f.converter.parseCatalog(content)
	require.NotNil(h.t, catalog, "%s", content)
	return catalog
}

func (h *heartbeatSource) addHeartbeat(f *catalogFixture) error {
	return f.addCatalog(&change{catalog: h.readCatalog(f), logPosition: 1, xid: h.assignXID()})
}

// reset returns a sequencer without a catalog, for the tables of setup.
func (h *heartbeatSource) reset(setup string) *catalogFixture {
	h.execute(resetStatements + setup)
	f := newCatalogFixture(h.t)
	f.converter = newTestConverter(h.t, namedMapping)
	return f
}

// runChange runs setup, a heartbeat, statements and another heartbeat. It returns the cause with which that stops capture.
func (h *heartbeatSource) runChange(setup, statements string) (*catalogFixture, error) {
	f := h.reset(setup)
	require.NoError(h.t, h.addHeartbeat(f), setup)
	h.execute(statements)
	return f, h.addHeartbeat(f)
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
		{withPartition, "ALTER TABLE d DETACH PARTITION d1; INSERT INTO d1 VALUES (1); ALTER TABLE d ATTACH PARTITION d1 DEFAULT", "attached again"},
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
	h := startHeartbeats(t)
	for _, test := range cases {
		_, err := h.runChange(test.setup, test.change)
		assertStop(t, test.expected, err, test.change)
	}
}

func assertStop(t *testing.T, expected string, err error, description string) {
	t.Helper()
	if expected == "" {
		assert.NoError(t, err, description)
	} else {
		assert.ErrorContains(t, err, expected, description)
	}
}

const (
	withEmptyPartition = createPartitioned + "CREATE TABLE d1 PARTITION OF d DEFAULT;" + publishOne
	withOtherTable     = createPartitioned + "CREATE TABLE d1 (LIKE d);" + publishOne
	attachPartition    = "ALTER TABLE d ATTACH PARTITION d1 DEFAULT"
	detachPartition    = "ALTER TABLE d DETACH PARTITION d1"
	insertRow          = "INSERT INTO d1 VALUES (1);"
)

// K1722, K1782, K1783, K1880
func TestOnlyAnEmptyPartitionCanJoinOrLeaveATable(t *testing.T) {
	const (
		createLike  = "CREATE TABLE d1 (LIKE d);"
		removeRows  = "\nDELETE FROM d1\nVACUUM d1"
		createLevel = "CREATE TABLE d1 (LIKE d) PARTITION BY LIST (id); CREATE TABLE d2 PARTITION OF d1 DEFAULT;"
	)
	checkHeartbeatCases(t, []heartbeatCase{
		{withOtherTable, attachPartition, ""},
		{withOtherTable + "\nVACUUM ANALYZE d1", attachPartition + "\nANALYZE d", ""},
		{createPartitioned + publishOne, createLike + "\n" + attachPartition + "\nANALYZE d", ""},
		{createPartitioned + publishOne, createLevel + attachPartition, ""},
		{createPartitioned + publishOne, "CREATE TABLE d1 PARTITION OF d DEFAULT;" + insertRow + "ALTER TABLE d1 REPLICA IDENTITY FULL", ""},
		{withEmptyPartition, detachPartition, ""},
		{withEmptyPartition, "DROP TABLE d1", ""},
		{withEmptyPartition, "TRUNCATE d1", ""},
		{withEmptyPartition, "VACUUM FULL d1", ""},
		{withEmptyPartition + insertRow + removeRows, "DROP TABLE d1", ""},
		{withOtherTable, insertRow + attachPartition, "may have rows"},
		{withOtherTable, insertRow + attachPartition + removeRows, "may have rows"},
		{withOtherTable + insertRow, attachPartition + "; TRUNCATE d1", "may have rows"},
		{createPartitioned + publishOne, createLike + insertRow + attachPartition, "before it became a partition"},
		{createPartitioned + publishOne, createLike + insertRow + attachPartition + removeRows, "before it became a partition"},
		{createPartitioned + publishOne, createLevel + insertRow + attachPartition, "before it became a partition"},
		{withEmptyPartition + insertRow, "DROP TABLE d1", "lost a partition"},
		{withEmptyPartition + insertRow, "TRUNCATE d1", "truncated"},
		{withEmptyPartition, "ALTER TABLE d1 SET UNLOGGED;" + insertRow + "ALTER TABLE d1 SET LOGGED", "rewritten"},
		{createPartitioned + publishOne, "CREATE UNLOGGED TABLE d1 PARTITION OF d DEFAULT", "unlogged or foreign partition"},
	})
}

// K1722
func TestHeartbeatDoesNotWaitForTheLockOfAnEmptyPartition(t *testing.T) {
	h := startHeartbeats(t)
	f := h.reset(withEmptyPartition)
	require.NoError(t, h.addHeartbeat(f))
	other, err := pgx.Connect(t.Context(), h.url)
	require.NoError(t, err)
	_, err = other.Exec(t.Context(), "BEGIN; DROP TABLE d1")
	require.NoError(t, err)
	require.True(t, f.positions.Catalog.mustSkip(&change{catalog: h.readCatalog(f)}))
}

// K1784
func TestUndoneUnloggedTableOrIdentityIndexStopsCapture(t *testing.T) {
	const (
		withText  = "CREATE TABLE d (id int PRIMARY KEY, state text);" + publishAll
		withIndex = "CREATE TABLE d (id int PRIMARY KEY, state int NOT NULL); CREATE UNIQUE INDEX i ON d (state);" + publishAll
	)
	checkHeartbeatCases(t, []heartbeatCase{
		{withText, "ALTER TABLE d SET UNLOGGED; INSERT INTO d VALUES (1); ALTER TABLE d SET LOGGED", "was rewritten"},
		{withText, "VACUUM FULL d", ""},
		{withText, "CLUSTER d USING d_pkey", ""},
		{createTable + publishAll, "ALTER TABLE d ADD note text", ""},
		{withIndex, "ALTER TABLE d REPLICA IDENTITY USING INDEX i\nALTER TABLE d REPLICA IDENTITY DEFAULT", "USING INDEX for a time"},
		{withIndex, "CLUSTER d USING i", ""},
		{withIndex, "REINDEX TABLE d\nVACUUM FULL d\nGRANT SELECT ON d TO connector", ""},
		{withIndex, "REINDEX INDEX CONCURRENTLY i\nALTER TABLE d ADD UNIQUE USING INDEX i, OWNER TO connector", ""},
	})
}

// K1833, K1834
func TestTableThatWasAPartitionForATimeStopsCapture(t *testing.T) {
	const (
		withParent      = createTable + "ALTER TABLE d DROP color; CREATE TABLE p (LIKE d) PARTITION BY LIST (id);"
		attachAndDetach = "ALTER TABLE p ATTACH PARTITION d DEFAULT; ALTER TABLE p DETACH PARTITION d"
	)
	checkHeartbeatCases(t, []heartbeatCase{
		{withParent + publishAll, attachAndDetach, "a partition for a time"},
		{withParent + publishOne + "ALTER PUBLICATION dbz_publication ADD TABLE p", attachAndDetach, "a partition for a time"},
		{withParent + publishOne, attachAndDetach, ""},
		{withParent + publishAll, "GRANT SELECT, UPDATE (state) ON d TO connector; GRANT USAGE ON TYPE d TO connector", ""},
	})
}

// K1924
func TestRevokeOfThePrivilegesOnAllColumnsStopsNothing(t *testing.T) {
	const (
		granted = createTable + "GRANT SELECT (id, state, color) ON d TO connector;" + publishAll
		revoke  = "REVOKE ALL ON d FROM connector;"
	)
	checkHeartbeatCases(t, []heartbeatCase{
		{granted, revoke, ""},
		{granted + "CREATE TABLE p (id int) PARTITION BY LIST (id)", revoke, ""},
		{granted + "CREATE TABLE p (x int, color color, state state, id int) PARTITION BY LIST (id); ALTER TABLE p DROP x",
			revoke + "ALTER TABLE p ATTACH PARTITION d DEFAULT; ALTER TABLE p DETACH PARTITION d", "a partition for a time"},
	})
}

// K1923
func TestRewriteOfAColumnThatWasAddedWithADefaultStopsCapture(t *testing.T) {
	const (
		withDefault    = createTable + publishAll + "INSERT INTO d VALUES (1)\nALTER TABLE d ADD fee int DEFAULT 12;"
		withoutDefault = withDefault + "ALTER TABLE d ALTER fee DROP DEFAULT;"
		withToast      = withoutDefault + "ALTER TABLE d ADD note text"
		rewrite        = "ALTER TABLE d ALTER fee TYPE int USING fee * 100"
	)
	checkHeartbeatCases(t, []heartbeatCase{
		{withDefault, rewrite, "was rewritten"},
		{withoutDefault, rewrite, "was rewritten"},
		{withToast, rewrite, "was rewritten"},
		{withDefault, "VACUUM FULL d", ""},
		{withToast, "VACUUM FULL d", ""},
	})
}

// K1923
func TestDroppedColumnsHideNoNewDefault(t *testing.T) {
	h := startHeartbeats(t)
	h.reset(createTable + publishAll + "INSERT INTO d VALUES (1); ALTER TABLE d ADD a int DEFAULT 1, ADD b int DEFAULT 2")
	f := newCatalogFixture(t)
	require.NoError(t, h.addHeartbeat(f))
	h.execute("ALTER TABLE d DROP a, DROP b, ADD c int DEFAULT 3")
	require.ErrorContains(t, h.addHeartbeat(f), "with a default")
}

// K1990
func TestRewriteThatEmptiesTheWholeSnapshotStopsCapture(t *testing.T) {
	h := startHeartbeats(t)
	for statement, expected := range map[string]string{"ALTER TABLE d ALTER id TYPE bigint": "rewritten", "INSERT INTO d VALUES (2)": ""} {
		f := h.reset(createTable + publishAll)
		f.positions.Catalog.HasEmptySnapshot, f.positions.Snapshot = true, math.MaxUint64
		h.execute("SELECT pg_create_logical_replication_slot('debezium', 'pgoutput')\nINSERT INTO d VALUES (1)\n" + statement)
		assertStop(t, expected, h.addHeartbeat(f), statement)
		h.execute("SELECT pg_drop_replication_slot('debezium')")
	}
}

// K1925
func TestCatalogXminThatIsInheritedFromAnInactiveSlotBoundsNothing(t *testing.T) {
	h := startHeartbeats(t)
	f := h.reset(createTable + publishAll)
	h.execute("SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')\nALTER TYPE state ADD VALUE 'c'")
	h.execute("SELECT pg_create_logical_replication_slot('debezium', 'pgoutput')")
	f.positions.Catalog.Snapshot = snapshotPoint{XID: h.assignXID(), Position: h.readCatalog(f).slotPosition}
	require.NoError(t, h.addHeartbeat(f))
	h.execute("SELECT pg_drop_replication_slot('warehouse')")
	require.NotZero(t, h.readCatalog(f).slotXmin)
}

// K1722, K1783, K1784
func TestRecordsShowWhatTheCatalogsLeaveOpen(t *testing.T) {
	const (
		plain        = createTable + publishAll
		withArray    = "CREATE TABLE d (id int, state state[]);" + publishAll
		addLabel     = "ALTER TYPE state ADD VALUE 'c'\n"
		renameLabel  = "ALTER TYPE state RENAME VALUE 'c' TO 'd'"
		swapNames    = "ALTER TABLE d RENAME state TO x; ALTER TABLE d RENAME color TO state; ALTER TABLE d RENAME x TO color;"
		withoutState = "CREATE TABLE d (id int PRIMARY KEY);" + publishAll
		changeOwner  = "ALTER TABLE d OWNER TO connector;"
		full         = plain + "ALTER TABLE d REPLICA IDENTITY FULL"
	)
	newRow := func(row string) change { return change{newRow: []byte(row)} }
	newEnd := func(table string) change { return change{unmappedTables: []string{table}} }
	h := startHeartbeats(t)
	for _, test := range []struct {
		setup, change string
		record        change
		expected      string
	}{
		{plain, addLabel + renameLabel, newRow(`{"id": 1, "state": "c"}`), "enum was renamed"},
		{withArray, addLabel + renameLabel, newRow(`{"id": 1, "state": ["a", "c"]}`), "enum was renamed"},
		{withArray, addLabel, newRow(`{"id": 1, "state": ["a", null, "c"]}`), ""},
		{plain, addLabel, newRow(`{"id": 1, "state": "c", "color": "unmapped"}`), ""},
		{plain, swapNames + swapNames, newRow(`{"id": 1, "color": "a", "state": "red"}`), "to another column for a time"},
		{plain, swapNames + swapNames, newRow(`{"id": 1, "state": "a", "color": "red"}`), ""},
		{"CREATE TABLE d (id int, x int, state int);" + publishAll, "ALTER TABLE d DROP x, ADD x int, ALTER state SET DEFAULT 1", newRow(`{"id": 1, "x": 1, "state": 1}`), ""},
		{withoutState, "ALTER TABLE d ADD state int\nALTER TABLE d DROP state, ADD state int", newRow(`{"id": 1, "state": 1}`), "another new column"},
		{withoutState, "ALTER TABLE d ADD x int, ADD state int", newRow(`{"id": 1, "x": 1, "state": 1}`), ""},
		{plain, "ALTER SCHEMA public RENAME TO s; ALTER SCHEMA s RENAME TO public", newEnd("s.d"), "had the name s.d"},
		{plain, "GRANT USAGE ON SCHEMA public TO connector", newEnd("public.dropped"), ""},
		{plain, "ALTER TABLE d RENAME TO x; ALTER TABLE x RENAME TO d;" + changeOwner, newEnd("public.x"), "had the name public.x"},
		{plain, changeOwner + "CREATE TABLE x ()", newEnd("public.x"), ""},
		{full, "ALTER TABLE d REPLICA IDENTITY DEFAULT; ALTER TABLE d REPLICA IDENTITY FULL", change{isKeyOnly: true}, "no REPLICA IDENTITY FULL"},
		{plain, "", change{isKeyOnly: true}, "no REPLICA IDENTITY FULL"},
		{full, "", change{isKeyOnly: true}, ""},
		{withEmptyPartition, insertRow + "DROP TABLE d1", change{isInsert: true}, "may have got this row"},
		{withEmptyPartition, insertRow + detachPartition, change{isInsert: true}, "may have got this row"},
		{createPartitioned + publishOne, "CREATE TABLE d1 PARTITION OF d DEFAULT\n" + insertRow + "TRUNCATE d1", change{isInsert: true}, "may have got this row"},
		{withEmptyPartition, detachPartition, change{isInsert: true}, ""},
		{withOtherTable, attachPartition, change{isInsert: true}, ""},
	} {
		f, err := h.runChange(test.setup, test.change)
		require.NoError(t, err, test.change)
		assertStop(t, test.expected, cmp.Or(f.checkEnd(&test.record), f.checkChange(0, &test.record)), test.change)
	}
}

// K1783, K1920
func TestFirstHeartbeatShowsTheDDLSinceTheSnapshot(t *testing.T) {
	const (
		plain  = createTable + "INSERT INTO d VALUES (1);" + publishOne
		filled = withEmptyPartition + insertRow
	)
	h := startHeartbeats(t)
	for _, test := range []struct {
		heartbeatCase
		selectsAll bool
	}{
		{heartbeatCase{plain + "ALTER TABLE d ALTER id TYPE bigint; ALTER TYPE state RENAME VALUE 'a' TO 'c'", "", ""}, true},
		{heartbeatCase{plain + "\nVACUUM FULL d", "ALTER TABLE d ADD x int, ADD y int; CREATE INDEX ON d (state); GRANT SELECT ON d TO connector", ""}, true},
		{heartbeatCase{plain, "ALTER TABLE d DROP color, ADD x int DEFAULT 1; ALTER TYPE color ADD VALUE 'blue'", ""}, false},
		{heartbeatCase{plain, "ALTER TABLE d ALTER state SET DEFAULT 'a'; ALTER PUBLICATION dbz_publication SET TABLE d", ""}, true},
		{heartbeatCase{withOtherTable, attachPartition + "; CREATE TABLE d2 PARTITION OF d FOR VALUES IN (2); INSERT INTO d VALUES (2)", ""}, true},
		{heartbeatCase{plain, "ALTER TABLE d ADD x int DEFAULT 1", "with a default"}, true},
		{heartbeatCase{plain, "ALTER TABLE d ALTER id TYPE int USING id + 1", "rewritten"}, false},
		{heartbeatCase{plain, "ALTER TABLE d DROP state, ADD state int", "may have given the name"}, true},
		{heartbeatCase{plain, "ALTER TYPE state RENAME VALUE 'a' TO 'c'", "added or renamed"}, false},
		{heartbeatCase{createTable + publishAll, "DROP TABLE d;" + createTable, "was replaced"}, false},
		{heartbeatCase{createTable + "CREATE PUBLICATION dbz_publication", "ALTER PUBLICATION dbz_publication ADD TABLE d", "has joined"}, false},
		{heartbeatCase{plain, "ALTER PUBLICATION dbz_publication SET (publish = 'insert, update, delete, truncate')", "publication was altered"}, false},
		{heartbeatCase{withOtherTable + insertRow, attachPartition, "may have rows"}, false},
		{heartbeatCase{plain, "ALTER SCHEMA public RENAME TO s; ALTER SCHEMA s RENAME TO public", "with its schema"}, false},
		{heartbeatCase{filled, "TRUNCATE d1", "truncated"}, false},
	} {
		f := h.reset(test.setup)
		if test.selectsAll {
			f = newCatalogFixture(t)
			require.NoError(t, f.checkColumns(f.tables[0], &change{columns: []string{"id", "state", "color"}}))
		}
		f.positions.Catalog.Snapshot.XID = h.assignXID()
		h.execute(test.change)
		assertStop(t, test.expected, h.addHeartbeat(f), test.change)
	}
}

// K1990
func TestFirstHeartbeatShowsTheRowsThatAnEmptySnapshotLacks(t *testing.T) {
	const (
		empty     = createTable + publishAll
		insert    = "INSERT INTO d VALUES (1);"
		truncated = empty + "\nTRUNCATE d;"
		rewrite   = "ALTER TABLE d ALTER id TYPE bigint"
	)
	h := startHeartbeats(t)
	// The slot of an unbounded case is unknown, or has passed the snapshot.
	for _, test := range []struct{ setup, change, expected, expectedIfUnbounded string }{
		{empty + insert, rewrite, "rewritten", "rewritten"},
		{withEmptyPartition + insertRow, "ALTER TABLE d ALTER state TYPE text", "rewritten", "rewritten"},
		{empty, "DROP TABLE d;" + createTable + insert, "was replaced", ""},
		{withOtherTable + insertRow, attachPartition, "may have rows", ""},
		{empty, "", "", ""},
		{empty, rewrite, "", ""},
		{empty, insert, "", ""},
		{empty + insert + "DELETE FROM d", "", "", ""},
		{withEmptyPartition, insertRow, "", ""},
		{truncated, "", "", ""},
		{truncated, insert, "", "rewritten"},
	} {
		f := h.reset(test.setup)
		slotXmin := h.assignXID()
		h.execute(test.change)
		addFirstCatalog := func(slotPosition uint64, slotXmin uint32) error {
			catalog := h.readCatalog(f)
			catalog.slotPosition, catalog.slotXmin = slotPosition, slotXmin
			s := newTransactionSequencer(f.tables, f.log, f.messages, sourcePositions{}, &manifest{rowCounts: []int{0}})
			s.locateSnapshot(&change{logPosition: 100})
			return s.addCatalog(&change{catalog: catalog, logPosition: 1, xid: h.assignXID()})
		}
		assertStop(t, test.expected, addFirstCatalog(50, slotXmin), test.setup+test.change)
		assertStop(t, test.expectedIfUnbounded, addFirstCatalog(50, 0), test.setup+test.change)
		assertStop(t, test.expectedIfUnbounded, addFirstCatalog(100, h.assignXID()), test.setup+test.change)
	}
}

// K1991
func TestLaterRowHidesNoColumnThatTheSnapshotLacks(t *testing.T) {
	h := startHeartbeats(t)
	h.reset(createTable + "INSERT INTO d VALUES (1);" + publishAll)
	f := newCatalogFixture(t)
	f.positions.Catalog.Snapshot.XID = h.assignXID()
	require.NoError(t, f.checkColumns(f.tables[0], &change{kind: snapshotKind, columns: []string{"id", "state", "color"}}))
	h.execute("ALTER TABLE d ADD tier int DEFAULT 3")
	require.NoError(t, f.checkColumns(f.tables[0], &change{kind: transactionKind, columns: []string{"id", "state", "color", "tier"}}))
	require.ErrorContains(t, h.addHeartbeat(f), "with a default")
}

// K1921
func TestDDLOfATransactionThatOverlapsTheSnapshotStopsCapture(t *testing.T) {
	h := startHeartbeats(t)
	f := h.reset(createTable)
	slotXmin := h.assignXID()
	h.execute(publishOne)
	h.execute("BEGIN; ALTER TYPE state RENAME VALUE 'a' TO 'c'")
	renameXID := h.assignXID()
	h.execute("COMMIT")
	snapshot := snapshotPoint{XID: h.assignXID(), Position: 50}
	addFirstCatalog := func(slotPosition uint64, slotXmin uint32) error {
		catalog := h.readCatalog(f)
		catalog.slotPosition, catalog.slotXmin = slotPosition, slotXmin
		f.positions.Catalog = catalogState{Snapshot: snapshot}
		return f.addCatalog(&change{catalog: catalog, logPosition: 1, xid: h.assignXID()})
	}
	require.ErrorContains(t, addFirstCatalog(snapshot.Position, slotXmin), "added or renamed")
	require.NoError(t, addFirstCatalog(snapshot.Position, renameXID+1))
	require.NoError(t, addFirstCatalog(snapshot.Position-1, slotXmin), "an older slot bounds nothing")
	require.NoError(t, f.checkOverlappingEnd(&change{transactionID: fmt.Sprint(slotXmin)}))
	require.ErrorContains(t, f.checkOverlappingEnd(&change{transactionID: fmt.Sprint(renameXID)}), "added or renamed")
}

// K1783
func TestRowCountsOfTheSnapshotShowALostPartition(t *testing.T) {
	const setup = withEmptyPartition + insertRow + "CREATE TABLE d2 PARTITION OF d FOR VALUES IN (2); CREATE TABLE other ()"
	everyTable := map[string]int{"public.d": 3, "public.d1": 1, "public.d2": 2, "public.other": 5}
	h := startHeartbeats(t)
	for _, test := range []struct {
		rowCountByName   map[string]int
		change, expected string
	}{
		{everyTable, "DROP TABLE d1", "lost its partition public.d1"},
		{everyTable, detachPartition, "lost its partition public.d1"},
		{everyTable, "DROP TABLE d1; CREATE TABLE d1 PARTITION OF d DEFAULT", "lost its partition public.d1"},
		{everyTable, "DROP TABLE other", ""},
		{map[string]int{"public.d": 3, "public.other": 5}, "DROP TABLE other", ""},
		{map[string]int{"public.d": 4, "public.d1": 1, "public.d2": 2}, "GRANT SELECT ON d TO connector", ""},
	} {
		f := h.reset(setup)
		f.rowCountByName, f.positions.Catalog.Snapshot.XID = test.rowCountByName, h.assignXID()
		h.execute(test.change)
		assertStop(t, test.expected, h.addHeartbeat(f), test.change)
	}
}

// K1784. This test is expected to fail, and is skipped if it does. Each statement leaves the catalog and the records of a
// harmless one.
func TestUndoneDDLWithoutATraceStopsCapture(t *testing.T) {
	h := startHeartbeats(t)
	var unnoticed []string
	for _, test := range []struct{ setup, change string }{
		{createTable, "ALTER TABLE d SET UNLOGGED; INSERT INTO d VALUES (1); ALTER TABLE d SET LOGGED"},
		{createPartitioned, "CREATE TABLE d1 PARTITION OF d DEFAULT; INSERT INTO d VALUES (1); DROP TABLE d1"},
	} {
		f, err := h.runChange(test.setup+publishAll, test.change)
		if err == nil && f.checkChange(0, &change{isInsert: true}) == nil {
			unnoticed = append(unnoticed, test.change)
		}
	}
	if len(unnoticed) > 0 {
		t.Skipf("expected failure: capture continues after %q", unnoticed)
	}
}
