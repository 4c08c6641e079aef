package capture_test

import (
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
)

const (
	countSlots = "SELECT count(*) FROM pg_replication_slots"
	notesSQL   = "CREATE TABLE notes (id int PRIMARY KEY, body text); ALTER TABLE notes REPLICA IDENTITY FULL;"
	// insertNotes exceeds the limit on the bytes of a transaction.
	insertNotes  = "INSERT INTO notes SELECT i, repeat('x', 1000000) FROM generate_series(1, 40) i;"
	notesMapping = `tables: [{table: notes, features: [{group: note, id: "n-{id}", columns: [body]}]}]`
)

func TestRefusedMappingChangesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `
		CREATE TABLE plain (id int PRIMARY KEY, parent_id int, body text, embedding vector);
		CREATE TABLE keyless (id int); CREATE TABLE no_identity (id int UNIQUE); CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE);
		CREATE TABLE computed (id int PRIMARY KEY, doubled int GENERATED ALWAYS AS (2 * id) VIRTUAL); ALTER TABLE computed REPLICA IDENTITY FULL;
		CREATE TABLE partitioned (id int PRIMARY KEY) PARTITION BY HASH (id); CREATE UNLOGGED TABLE unlogged (id int PRIMARY KEY)`)
	const nodes = `, nodes: [{type: n, id: "{id}"}]`
	for table, expected := range map[string]string{
		"absent" + nodes:      "mapping.yaml:1: table public.absent: the table does not exist",
		"keyless" + nodes:     "do not include a primary key",
		"deferred" + nodes:    "not deferrable",
		"no_identity" + nodes: `column "id" is not in the replica identity`,
		"computed" + nodes:    `"doubled" is a virtual generated column`,
		"partitioned" + nodes: "cannot be captured",
		"unlogged" + nodes:    "cannot be captured",
		`plain, edges: [{type: e, source: "{parent_id}", target: "{id}"}]`:             `ALTER TABLE "public"."plain" REPLICA IDENTITY FULL`,
		`plain, nodes: [{type: n, id: "{id}", properties: [body]}]`:                    `column "body" can be stored as a TOAST value`,
		`plain, on_invalid: omit, features: [{group: g, id: "{id}", columns: [bodi]}]`: `column "bodi" does not exist`,
		`plain, documents: [{id: "{id}", vector: embedding}]`:                          "set dimension",
		`plain, documents: [{id: "{id}", vector: body}]`:                               "must have the type vector",
	} {
		f.startCapture("tables: [{table: " + table + "}]").requireFailure(expected)
	}
	assert.Equal(t, "0", f.queryText(countSlots))
	assert.Equal(t, "0", f.queryText("SELECT count(*) FROM pg_publication"))

	const valid = "tables: [{table: plain" + nodes + "}]"
	for _, definition := range []string{"plain WHERE (id > 0)", "plain (id)", "plain WITH (publish = 'insert')"} {
		f.executeSQL("CREATE PUBLICATION genpin FOR TABLE " + definition)
		f.startCapture(valid).requireFailure(`publication "genpin" does not`)
		f.executeSQL("DROP PUBLICATION genpin")
	}
	f.executeSQL("SELECT pg_create_logical_replication_slot('genpin', 'pgoutput')")
	f.startCapture(valid).requireFailure("this cluster has no position for it")

	producer, err := f.client.OpenProducer(t.Context(), "other")
	require.NoError(t, err)
	_, err = producer.Append(t.Context(), nil, []byte("offset-1"))
	require.NoError(t, err)
	f.startCapture("name: other\n" + valid).requireFailure("was not written by this command")
	_, err = producer.Append(t.Context(), nil, []byte("offset-2"))
	require.NoError(t, err, "the other producer was not fenced")

	f.options.SourceURL = strings.Replace(f.server.URL, "@", "@:port", 1)
	f.startCapture(valid).requireFailure("the connection string is invalid")
	f.options.SourceURL = strings.Replace(f.server.URL, "@", "wrong@", 1)
	f.startCapture(valid).requireFailure("password authentication failed")
}

func TestUnprivilegedUserAndLockedTable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+notesSQL+`
		CREATE USER follower REPLICATION PASSWORD 'p@ss/word'; GRANT SELECT ON scores, notes TO follower;
		CREATE PUBLICATION genpin FOR TABLES IN SCHEMA public; ALTER TABLE scores ENABLE ROW LEVEL SECURITY`)
	sourceURL := f.parseSourceURL()
	sourceURL.User = url.UserPassword("follower", "p@ss/word")
	f.options.SourceURL = sourceURL.String()
	const bothTables = scoresMapping + "- {table: notes, nodes: [{type: note, id: 'n-{id}'}]}"
	f.startCapture(bothTables).requireFailure("table public.scores", "row-level security")
	f.executeSQL("ALTER TABLE scores DISABLE ROW LEVEL SECURITY")
	c := f.startCapture(bothTables)
	c.waitForSource()
	c.stop()

	_, err := f.connect().Exec(t.Context(), "BEGIN; LOCK TABLE notes")
	require.NoError(t, err)
	f.executeSQL("UPDATE scores SET score = 2")
	f.startCapture(bothTables).waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
}

func TestGapsAreDetected(t *testing.T) {
	c := startScores(t, scoresMapping)
	c.stop()
	c.executeSQL("INSERT INTO scores VALUES (2, 2)")
	c.waitUntil("the slot is released", func() bool { return c.queryText(countSlots+" WHERE active") == "0" })
	c.executeSQL("SELECT pg_replication_slot_advance('genpin', pg_current_wal_lsn())")
	c.startCapture(scoresMapping).requireFailure("ahead of the saved position")
	c.executeSQL("SELECT pg_drop_replication_slot('genpin')")
	c.startCapture(scoresMapping).requireFailure(`slot "genpin" does not exist`)
}

func TestMappingChangesAndReplacedTables(t *testing.T) {
	c := startScores(t, scoresMapping)
	c.executeSQL("CREATE TABLE ranks (id int PRIMARY KEY, score float8); INSERT INTO ranks VALUES (1, 5)")
	const extended = scoresMapping + "- table: ranks\n  features: [{group: risk, id: 'r-{id}', columns: [score]}]\n"
	c.options.AcceptMappingChange = true
	successor := c.startCapture(extended)
	c.requireFailure(`another capture named "genpin" has started`)
	c.executeSQL("UPDATE ranks SET id = id")
	successor.waitUntil("the new table is captured", func() bool { return c.readFeatures("r-1") != nil })
	successor.stop()

	c.options.AcceptMappingChange = false
	c.startCapture(scoresMapping).requireFailure("--accept-mapping-change")
	c = c.startCapture(extended)
	c.executeSQL("INSERT INTO ranks VALUES (2, 2)")
	c.waitForSource()
	c.executeSQL("DROP TABLE ranks; CREATE TABLE ranks (id int PRIMARY KEY, score float8)")
	c.requireFailure("table public.ranks", "another table now has this name")
}

func TestLargeCopyNeedsAClosedCluster(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, notesSQL+insertNotes)
	f.startCapture(notesMapping).requireFailure("nothing was saved", "--initial-load")
	assert.Zero(t, f.countTransactions())
	assert.Equal(t, "0", f.queryText(countSlots))

	f.startCluster(fixtureOptions{isClosed: true})
	f.startCapture(notesMapping)
	f.waitUntil("the copy is complete", func() bool { return strings.Contains(f.log.String(), "genpin open") })
	_, err := f.client.GetContext(t.Context(), &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "n-1"}})
	assert.Equal(t, apierror.ClusterClosed, apierror.GetReason(err))
	_, err = f.client.OpenCluster(t.Context())
	require.NoError(t, err)
	assert.Len(t, f.readFeatures("n-40")["body"], 1000000)
}

func TestLargeTransactionIsSplitOnlyOnRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, notesSQL)
	c := f.startCapture(notesMapping)
	c.waitForSource()
	f.executeSQL(insertNotes)
	c.requireFailure("table public.notes", "32 MiB", "--split-large-transactions")
	assert.Nil(t, f.readFeatures("n-1"))
	f.options.SplitLargeTransactions = true
	f.startCapture(notesMapping).waitForSource()
	assert.EqualValues(t, 2, f.countTransactions())
	for _, id := range []string{"n-1", "n-33", "n-34", "n-40"} {
		assert.Len(t, f.readFeatures(id)["body"], 1000000, id)
	}
}

func TestBackpressureKeepsTheConnectionAndTheSlot(t *testing.T) {
	t.Parallel()
	const senderTimeout = 5 * time.Second
	f := newFixture(t, fixtureOptions{}, notesSQL)
	f.options.SourceURL += "&wal_sender_timeout=" + senderTimeout.String()
	c := f.startCapture(notesMapping)
	c.waitForSource()
	f.executeSQL("INSERT INTO notes VALUES (0, '')")
	c.waitForSource()
	const getSender = "SELECT active_pid FROM pg_replication_slots"
	sender := f.queryText(getSender)

	outbox := listOutboxNames(f.processes.Config)[0]
	require.NoError(t, f.processes.Pause(outbox))
	position := f.queryText("pg_current_wal_lsn()")
	// These commits exceed the producer's window.
	f.executeSQL("DO $$ BEGIN FOR i IN 1..30 LOOP INSERT INTO notes VALUES (i, repeat('x', 1000000)); COMMIT; END LOOP; END $$")
	time.Sleep(senderTimeout + 2*time.Second)
	assert.Equal(t, "true", f.queryText("SELECT confirmed_flush_lsn <= '"+position+"' FROM pg_replication_slots"))
	require.NoError(t, f.processes.Resume(outbox))
	c.waitForSource()
	assert.Equal(t, sender, f.queryText(getSender))
	assert.EqualValues(t, 31, f.countTransactions())
}

func listOutboxNames(config *cluster.Config) (names []string) {
	for _, node := range config.ListNodes() {
		if node.Role == cluster.RoleOutbox {
			names = append(names, node.Name)
		}
	}
	return names
}
