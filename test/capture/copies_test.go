package capture_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

const ranksMapping = "- table: ranks\n  features: [{group: risk, id: 'r-{id}', columns: [score]}]\n"

func TestChangedMappingReplacesOnlyItsOwnItems(t *testing.T) {
	c := startScores(t, scoresMapping)
	c.putScore("c-other")
	c.executeSQL("CREATE TABLE ranks (id int PRIMARY KEY, score float8); INSERT INTO ranks VALUES (1, 5)")
	successor := c.startCapture(scoresMapping + ranksMapping)
	c.requireFailure(`another capture named "genpin" has started`)
	successor.waitForSource()
	assert.Equal(t, newScore(5.0), c.readFeatures("r-1"))
	assert.Equal(t, 1, strings.Count(c.log.String(), `"copying a table" table=public.scores`))
	successor.stop()

	c.startCapture(strings.Replace(scoresMapping, "c-", "customer-", 1)).waitForSource()
	assert.Equal(t, newScore(1.0), c.readFeatures("customer-1"))
	assert.Nil(t, c.readFeatures("c-1"))
	assert.Nil(t, c.readFeatures("r-1"))
	assert.NotNil(t, c.readFeatures("c-other"))
}

// putScore writes a feature row as another producer would.
func (f *fixture) putScore(id string) {
	_, err := f.client.Append(f.t.Context(), &genpinv1.Event{Change: &genpinv1.Event_PutFeatures{PutFeatures: &genpinv1.PutFeatures{EntityId: id, Group: "risk"}}})
	require.NoError(f.t, err)
}

func TestItemsOfAnotherStreamAreDeletedOnlyOnRequest(t *testing.T) {
	c := startScores(t, scoresMapping)
	c.putScore("r-2")
	c.stop()
	c.executeSQL("CREATE TABLE ranks (id int PRIMARY KEY, score float8); INSERT INTO ranks VALUES (1, 5)")
	c.startCapture(scoresMapping+ranksMapping).requireFailure(`features risk "r-2"`, "--replace-existing-items")
	assert.Nil(t, c.readFeatures("r-1"))
	assert.NotNil(t, c.readFeatures("r-2"))
	c.options.ReplaceExistingItems = true
	c.startCapture(scoresMapping + ranksMapping).waitForSource()
	assert.Equal(t, newScore(5.0), c.readFeatures("r-1"))
	assert.Nil(t, c.readFeatures("r-2"))
}

func TestTablesWithOverlappingIDsAreCopiedTogether(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+"CREATE TABLE names (id text PRIMARY KEY, score float8); INSERT INTO names VALUES ('a', 1)")
	c := f.startCapture(scoresMapping + "- {table: names, features: [{group: risk, id: '{id}', columns: [score]}]}")
	c.waitForSource()
	f.executeSQL("TRUNCATE names")
	c.waitForSource()
	assert.Nil(t, f.readFeatures("a"))
	assert.Equal(t, newScore(1.0), f.readFeatures("c-1"))

	f.executeSQL("INSERT INTO names VALUES ('c-1', 2)")
	c.waitForSource()
	assert.Equal(t, []string{"feature id"}, f.listMarks())
	assert.Contains(t, f.log.String(), "also fits the template of another mapping")
	assert.Equal(t, newScore(1.0), f.readFeatures("c-1"))
}

// saveFormat1Checkpoint stops capture, and leaves its stream as the first release did.
func (c *runningCapture) saveFormat1Checkpoint() {
	c.stop()
	systemID, err := strconv.ParseInt(c.queryText("SELECT system_identifier FROM pg_control_system()"), 10, 64)
	require.NoError(c.t, err)
	// The fields are the position, the snapshot's position, the system, a fingerprint, the phase and the format.
	checkpoint, err := binary.Append(nil, binary.BigEndian, []int64{1 << 40, 1, systemID, 1})
	require.NoError(c.t, err)
	producer, err := c.client.OpenProducer(c.t.Context(), streamName)
	require.NoError(c.t, err)
	_, err = producer.Append(c.t.Context(), nil, append(checkpoint, 3, 1))
	require.NoError(c.t, err)
}

func TestCheckpointOfFormat1CausesACopy(t *testing.T) {
	c := startScores(t, scoresMapping)
	c.saveFormat1Checkpoint()
	c.putScore("c-1")
	c.startCapture(scoresMapping).waitForSource()
	assert.Equal(t, newScore(1.0), c.readFeatures("c-1"))
}

func TestUpgradeDeletesItemsOnlyOnRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `CREATE TABLE fees (id numeric(6, 2) PRIMARY KEY, score float8);
		ALTER TABLE fees REPLICA IDENTITY FULL; INSERT INTO fees VALUES (19.90, 1)`)
	const feesMapping = "tables: [{table: fees, features: [{group: risk, id: 'fee-{id}', columns: [score]}]}]"
	c := f.startCapture(feesMapping)
	c.waitForSource()
	c.saveFormat1Checkpoint()
	f.putScore("fee-19.90")
	f.putScore("fee-other")
	for range 2 {
		f.startCapture(feesMapping).requireFailure(`features risk "fee-19.90"`, "--replace-existing-items")
		assert.NotNil(t, f.readFeatures("fee-19.90"))
	}
	f.options.ReplaceExistingItems = true
	f.startCapture(feesMapping).waitForSource()
	assert.NotNil(t, f.readFeatures("fee-other"))
	assert.Nil(t, f.readFeatures("fee-19.90"))
	assert.Equal(t, newScore(1.0), f.readFeatures("fee-19.9"))
}

func TestFailedInitialCopyLeavesNoSlotAndNoStream(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+"INSERT INTO scores SELECT i, i FROM generate_series(2, 30000) i; INSERT INTO scores VALUES (0, 'NaN')")
	f.startCapture(stoppingScoresMapping).requireFailure("NaN")
	assert.Equal(t, "0", f.queryText(countSlots))
	_, err := f.client.GetStream(t.Context(), streamName)
	assert.Equal(t, apierror.StreamNotFound, apierror.GetReason(err))
	assert.Nil(t, f.readFeatures("c-1"))
}

func TestClosedClusterOpensOnlyOnRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{isClosed: true}, notesSQL+insertNotes)
	f.startCapture(notesMapping)
	f.waitUntil("the copy is complete", func() bool { return strings.Contains(f.log.String(), "genpin open") })
	_, err := f.client.GetContext(t.Context(), &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "n-1"}})
	assert.Equal(t, apierror.ClusterClosed, apierror.GetReason(err))
	_, err = f.client.OpenCluster(t.Context())
	require.NoError(t, err)
	assert.Len(t, f.readFeatures("n-40")["body"], 1000000)
}

// The table has several chunks, and the copy and the update each exceed the limits of a request.
func TestLargeCopyAndLargeTransactionAreAtomic(t *testing.T) {
	t.Parallel()
	const rowCount = 25_000
	f := newFixture(t, fixtureOptions{}, notesSQL+fmt.Sprintf("INSERT INTO notes SELECT i, repeat('a', 1500) FROM generate_series(1, %d) i", rowCount))
	f.startCapture(notesMapping)
	waitForLetter := func(expected string) {
		f.waitUntil("all rows have the letter "+expected, func() bool {
			snapshot := f.client.NewSnapshot()
			letters := map[string]bool{}
			for id := 1; id <= rowCount; id += rowCount/20 - 1 {
				response, err := snapshot.GetContext(t.Context(), &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: fmt.Sprint("n-", id)}})
				if err != nil {
					return false
				}
				letter := ""
				for _, group := range response.Features {
					letter = group.Values.Fields["body"].GetStringValue()[:1]
				}
				letters[letter] = true
			}
			require.Len(t, letters, 1)
			return letters[expected]
		})
	}
	waitForLetter("a")
	f.executeSQL("UPDATE notes SET body = repeat('b', 1500)")
	waitForLetter("b")
	assert.Equal(t, 1, f.countCopies())
	f.executeSQL("ALTER TABLE notes ALTER body TYPE text USING repeat('c', 1500)")
	waitForLetter("c")
	f.executeSQL("TRUNCATE notes")
	waitForLetter("")
}

func TestValueThatTheSlotCannotPrintCausesACopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, "CREATE DATABASE legacy ENCODING SQL_ASCII TEMPLATE template0")
	f.server.URL = strings.Replace(f.server.URL, "/postgres?", "/legacy?", 1)
	f.options.SourceURL = f.server.URL
	f.executeSQL(notesSQL)
	c := f.startCapture(notesMapping)
	c.waitForSource()
	f.executeSQL(`INSERT INTO notes VALUES (1, convert_from('\xff', 'SQL_ASCII'))`)
	c.requireStop("invalid byte sequence")
	f.executeSQL("UPDATE notes SET body = 'corrected'")
	c.waitForSource()
	assert.Equal(t, "corrected", f.readFeatures("n-1")["body"])
}

// The 4 bytes of the value declare about 2^31 bits. Its output function then fails like that of a bytea above 512 MiB,
// before it reads or allocates anything.
func TestUnmappedValueAboveTheAllocationLimitCausesACopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, scoresSQL+"ALTER TABLE scores ADD attachment varbit; CREATE CAST (bytea AS varbit) WITHOUT FUNCTION")
	c := f.startCapture(scoresMapping)
	c.waitForSource()
	f.executeSQL(`INSERT INTO scores VALUES (2, 2, '\x7f00007f'::bytea::varbit)`)
	f.waitUntil("the slot fails", func() bool { return strings.Contains(f.log.String(), "invalid memory alloc request size") })
	require.NotContains(t, f.log.String(), "capture has stopped")
	c.waitForSource()
	assert.Equal(t, newScore(2.0), f.readFeatures("c-2"))
	f.executeSQL("UPDATE scores SET score = 3 WHERE id = 1")
	c.waitForSource()
	assert.Equal(t, newScore(3.0), f.readFeatures("c-1"))
	assert.Equal(t, 2, f.countCopies())
}

// A partitioned table has no file of its own, and these partitions cannot have been unlogged.
func TestRewriteOfPartitionsThatArePublishedByNameCausesACopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `CREATE TABLE scores (id int PRIMARY KEY, score float8) PARTITION BY RANGE (id);
		CREATE TABLE all_scores PARTITION OF scores DEFAULT; INSERT INTO scores VALUES (1, 1); CREATE PUBLICATION genpin FOR TABLE all_scores`)
	c := f.startCapture(scoresMapping)
	c.waitForSource()
	f.executeSQL("ALTER TABLE scores ALTER score TYPE float8 USING score + 1000")
	c.waitForSource()
	assert.Equal(t, newScore(1001.0), f.readFeatures("c-1"))
}

func TestCopyKeepsIDsThatNoValueOfTheColumnTypeGives(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `
		CREATE TABLE scores (a uuid, b numeric, c timestamptz, d date, e float8, score float8, UNIQUE (a), UNIQUE (b), UNIQUE (c), UNIQUE (d), UNIQUE (e));
		ALTER TABLE scores REPLICA IDENTITY FULL;
		INSERT INTO scores VALUES (gen_random_uuid(), -19.90, '0044-03-15 10:00:00.5+02 BC', '2030-01-02', 1e-7, 1), (NULL, 'NaN', 'infinity', '-infinity', '-Infinity', 1)`)
	ids := []string{f.queryText("SELECT a FROM scores WHERE a IS NOT NULL"), "b-19.9", "bNaN", "c0044-03-15 08:00:00.5+00 BC", "cinfinity", "d2030-01-02", "d-infinity",
		"e0.0000001", "e-Infinity"}
	var mappings []string
	for _, id := range []string{"{a}", "b{b}", "c{c}", "d{d}", "e{e}"} {
		mappings = append(mappings, "{group: risk, id: '"+id+"', columns: [score]}")
	}
	c := f.startCapture("tables: [{table: scores, features: [" + strings.Join(mappings, ", ") + "]}]")
	c.waitForSource()
	for _, id := range ids {
		assert.NotNil(t, f.readFeatures(id), id)
	}
	otherIDs := []string{"answer", "billing", "contract", "device", "email"}
	for _, id := range otherIDs {
		f.putScore(id)
	}
	f.executeSQL("TRUNCATE scores")
	c.waitForSource()
	for _, id := range slices.Concat(ids, otherIDs) {
		assert.Equal(t, slices.Contains(otherIDs, id), f.readFeatures(id) != nil, id)
	}
}

func TestOmittedValueDoesNotRemainUnderOnInvalidStop(t *testing.T) {
	c := startScores(t, scoresMapping+"  on_invalid: omit")
	c.executeSQL("UPDATE scores SET score = 'NaN'")
	c.waitForSource()
	c.stop()
	c.startCapture(stoppingScoresMapping).requireFailure("NaN")
}

// A probe reads the WAL position and then the catalog. A partition that was dropped in between would leave no trace.
func TestPartitionCannotBeDroppedDuringAProbe(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `CREATE TABLE scores (id int PRIMARY KEY, score float8) PARTITION BY RANGE (id);
		CREATE TABLE low PARTITION OF scores FOR VALUES FROM (0) TO (5); CREATE TABLE high PARTITION OF scores FOR VALUES FROM (5) TO (9)`)
	c := f.startCapture(scoresMapping)
	c.waitForSource()
	blocker := f.connect()
	_, err := blocker.Exec(t.Context(), "BEGIN; LOCK TABLE pg_catalog.pg_enum")
	require.NoError(t, err)
	f.waitUntil("a probe waits", func() bool { return f.queryText("SELECT count(*) FROM pg_locks WHERE NOT granted") == "1" })
	_, err = f.connect().Exec(t.Context(), "SET lock_timeout = '100ms'; DROP TABLE high")
	require.ErrorContains(t, err, "lock timeout")

	// The probe does not wait for the lock, so it cannot deadlock with the application.
	_, err = blocker.Exec(t.Context(), "ROLLBACK; BEGIN; DROP TABLE high; INSERT INTO scores VALUES (1, 1)")
	require.NoError(t, err)
	f.waitUntil("a bounded read fails with the cause", func() bool {
		_, err := f.readBounded(time.Second)
		return err != nil && strings.Contains(err.Error(), "locks a partitioned table")
	})
	_, err = blocker.Exec(t.Context(), "COMMIT")
	require.NoError(t, err)
	c.waitForSource()
	assert.Equal(t, newScore(1.0), f.readFeatures("c-1"))
}

// The proxy stands for a capture that is paused before it ends a transaction with a message of its own.
func TestPausedCaptureKeepsNoLockOnAPartitionedTable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, `CREATE TABLE scores (id int PRIMARY KEY, score float8) PARTITION BY RANGE (id);
		CREATE TABLE low PARTITION OF scores FOR VALUES FROM (0) TO (5)`)
	var isArmed, isPaused atomic.Bool
	var requestCount atomic.Int64
	f.options.SourceURL = f.serveProxy(&stallingProxy{onRequest: func(request []byte) {
		requestCount.Add(1)
		if isArmed.Load() && request[0] == 'Q' && (bytes.Contains(request, []byte("ROLLBACK")) || bytes.Contains(request, []byte("COMMIT"))) {
			isPaused.Store(true)
			<-t.Context().Done()
		}
	}}).url
	f.startCapture(scoresMapping).waitForSource()
	isArmed.Store(true)
	requestCount.Store(0)
	f.waitUntil("capture is paused, or has probed several times", func() bool { return isPaused.Load() || requestCount.Load() > 30 })
	f.executeSQL("SET lock_timeout = '30s'; CREATE TABLE high PARTITION OF scores FOR VALUES FROM (5) TO (9)")
}
