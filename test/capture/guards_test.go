package capture_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/postgrestest"
)

const (
	countSlots = "SELECT count(*) FROM pg_replication_slots"
	notesSQL   = "CREATE TABLE notes (id int PRIMARY KEY, body text); ALTER TABLE notes REPLICA IDENTITY FULL;"
	// insertNotes exceeds the limit on the bytes of a transaction.
	insertNotes  = "INSERT INTO notes SELECT i, repeat('x', 1000000) FROM generate_series(1, 40) i;"
	notesMapping = `tables: [{table: notes, features: [{group: note, id: "n-{id}", columns: [body]}]}]`
)

func TestRefusedMappingChangesNothing(t *testing.T) {
	postgrestest.RequireVersion(t, 18)
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `
		CREATE TABLE plain (id int PRIMARY KEY, parent_id int, body text, embedding vector);
		CREATE TABLE keyless (id int); CREATE TABLE no_identity (id int UNIQUE); CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE);
		CREATE TABLE computed (id int PRIMARY KEY, doubled int GENERATED ALWAYS AS (2 * id) VIRTUAL); ALTER TABLE computed REPLICA IDENTITY FULL;
		CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child () INHERITS (parent); CREATE TABLE named (id regclass PRIMARY KEY);
		CREATE TABLE stored (id int PRIMARY KEY, doubled int GENERATED ALWAYS AS (2 * id) STORED); ALTER TABLE stored REPLICA IDENTITY FULL;
		CREATE UNLOGGED TABLE unlogged (id int PRIMARY KEY)`)
	const nodes = `, nodes: [{type: n, id: "{id}"}]`
	for table, expected := range map[string]string{
		"absent" + nodes:      "mapping.yaml:1: table public.absent: the table does not exist",
		"keyless" + nodes:     "do not include a primary key",
		"deferred" + nodes:    "not deferrable",
		"no_identity" + nodes: `column "id" is not in the replica identity`,
		"computed" + nodes:    `"doubled" is a virtual generated column`,
		"parent" + nodes:      "inherits from it",
		"named" + nodes:       "holds names of database objects",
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
	f.executeSQL("CREATE PUBLICATION genpin")
	f.startCapture("tables: [{table: stored" + nodes + "}]").requireFailure("publish_generated_columns = stored")
	assert.Equal(t, "0", f.queryText("SELECT count(*) FROM pg_publication_rel"))
	_, err := f.client.GetStream(t.Context(), streamName)
	assert.Equal(t, apierror.StreamNotFound, apierror.GetReason(err))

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

func TestTimeoutsOfTheRoleDoNotEndACopy(t *testing.T) {
	postgrestest.RequireVersion(t, 17)
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, notesSQL+insertNotes)
	for _, name := range []string{"transaction_timeout", "statement_timeout", "idle_in_transaction_session_timeout", "idle_session_timeout"} {
		f.executeSQL("ALTER USER postgres SET " + name + " = '2s'")
	}
	proxy := f.startProxy()
	proxy.byteLimit.Store(1 << 20)
	f.options.SourceURL = proxy.url
	c := f.startCapture(notesMapping)
	f.waitUntil("the copy stalls", func() bool { return proxy.stallCount.Load() > 0 })
	time.Sleep(3 * time.Second)
	proxy.byteLimit.Store(0)
	c.waitForSource()
	assert.Equal(t, 1, f.countCopies())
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
	for id := 1; id <= 30; id++ {
		assert.Len(t, f.readFeatures(fmt.Sprint("n-", id))["body"], 1000000)
	}
}

func listOutboxNames(config *cluster.Config) (names []string) {
	for _, node := range config.ListNodes() {
		if node.Role == cluster.RoleOutbox {
			names = append(names, node.Name)
		}
	}
	return names
}

func TestVectorThatDecidesWhetherADocumentExistsNeedsTheReplicaIdentity(t *testing.T) {
	postgrestest.RequireVersion(t, 16)
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, "CREATE TABLE t (id int PRIMARY KEY, embedding vector(1) STORAGE PLAIN); INSERT INTO t VALUES (1, '[1]')")
	const mappingText = "tables: [{table: t, on_invalid: stop, documents: [{id: '{id}', vector: embedding}]}]"
	f.startCapture(mappingText).requireFailure(`column "embedding"`, "REPLICA IDENTITY FULL")
	f.executeSQL("ALTER TABLE t ALTER embedding SET NOT NULL")
	f.startCapture(strings.Replace(mappingText, "stop", "omit", 1)).requireFailure(`column "embedding"`, "REPLICA IDENTITY FULL")
	c := f.startCapture(mappingText)
	c.waitForSource()
	require.Len(t, f.readDocuments([]float32{1}), 1)
	for _, statement := range []string{"UPDATE t SET embedding = '[2]'", "TRUNCATE t"} {
		f.executeSQL(statement)
		c.waitForSource()
	}
	assert.Empty(t, f.readDocuments([]float32{1}))
}

const (
	plainVectorSQL     = "CREATE TABLE t (id int PRIMARY KEY, embedding vector(1) STORAGE PLAIN); INSERT INTO t VALUES (1, '[1]');"
	plainVectorMapping = "tables: [{table: t, documents: [{id: '{id}', vector: embedding}]}]"
)

func TestUnvalidatedNotNullConstraintDoesNotReplaceTheReplicaIdentity(t *testing.T) {
	postgrestest.RequireVersion(t, 18)
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, plainVectorSQL+"INSERT INTO t VALUES (2, NULL); ALTER TABLE t ADD CONSTRAINT has_embedding NOT NULL embedding NOT VALID")
	c := f.startCapture(plainVectorMapping)
	f.waitUntil("capture copies or stops", func() bool { return c.hasExited() || f.countCopies() > 0 })
	require.Zero(t, f.countCopies())
	c.requireFailure(`column "embedding"`, "REPLICA IDENTITY FULL")
	f.executeSQL("DELETE FROM t WHERE id = 2; ALTER TABLE t VALIDATE CONSTRAINT has_embedding")
	f.startCapture(plainVectorMapping).waitForSource()
	assert.Len(t, f.readDocuments([]float32{1}), 1)
}

func TestVectorThatWasNullableForAWhileIsCopiedAgain(t *testing.T) {
	postgrestest.RequireVersion(t, 16)
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, plainVectorSQL+"ALTER TABLE t ALTER embedding SET NOT NULL")
	c := f.startCapture(plainVectorMapping)
	c.waitForSource()
	c.stop()
	f.executeSQL("ALTER TABLE t ALTER embedding DROP NOT NULL", "INSERT INTO t VALUES (2, NULL)", "UPDATE t SET embedding = '[2]'", "ALTER TABLE t ALTER embedding SET NOT NULL")
	c = f.startCapture(plainVectorMapping)
	c.waitForSource()
	require.Len(t, f.readDocuments([]float32{1}), 2)
	f.executeSQL("TRUNCATE t")
	isStopped := func() bool { return strings.Contains(f.log.String(), "capture has stopped") }
	f.waitUntil("capture removes the documents or stops", func() bool { return isStopped() || len(f.readDocuments([]float32{1})) == 0 })
	assert.False(t, isStopped())
}
