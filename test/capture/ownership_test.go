package capture_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/limits"
)

const (
	articlesSQL = `CREATE TABLE articles (id text PRIMARY KEY, embedding vector(1)); ALTER TABLE articles REPLICA IDENTITY FULL;
		INSERT INTO articles VALUES ('a', '[1]'), ('b', '[1]'), ('null', NULL);`
	articlesMapping = "tables:\n- table: articles\n  documents: [{id: '{id}', vector: embedding}]\n"
)

func (f *fixture) listDocumentIDs() (ids []string) {
	for _, document := range f.readDocuments([]float32{1}) {
		ids = append(ids, document.Id)
	}
	return ids
}

func TestLaterCopyDeletesItemsOfAnotherProducerOnlyOnRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, articlesSQL)
	c := f.startCapture(articlesMapping)
	c.waitForSource()
	// The number of documents stays the same.
	_, err := f.client.Append(t.Context(),
		&genpinv1.Event{Change: &genpinv1.Event_PutDocument{PutDocument: &genpinv1.PutDocument{Id: "other", Vector: []float32{1}}}},
		&genpinv1.Event{Change: &genpinv1.Event_RetractDocument{RetractDocument: &genpinv1.RetractDocument{Id: "b"}}})
	require.NoError(t, err)
	f.executeSQL("TRUNCATE articles; INSERT INTO articles VALUES ('c', '[1]')")
	c.requireStop("another producer", "--replace-existing-items")
	c.stop()
	f.startCapture(articlesMapping).requireFailure("another producer", "--replace-existing-items")
	assert.Equal(t, []string{"a", "other"}, f.listDocumentIDs())

	f.options.ReplaceExistingItems = true
	c = f.startCapture(articlesMapping)
	c.waitForSource()
	assert.Equal(t, []string{"c"}, f.listDocumentIDs())
	c.stop()

	f.options.ReplaceExistingItems = false
	f.executeSQL("TRUNCATE articles")
	f.startCapture(articlesMapping).waitForSource()
	assert.Empty(t, f.listDocumentIDs())
}

// K1400. This test is expected to fail, and is skipped if it does.
func TestCopyContinuesAfterADeleteOfAnItemWhoseRowStays(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, articlesSQL)
	f.startCapture(articlesMapping).waitForSource()
	_, err := f.client.Append(t.Context(), &genpinv1.Event{Change: &genpinv1.Event_RetractDocument{RetractDocument: &genpinv1.RetractDocument{Id: "b"}}})
	require.NoError(t, err)
	f.executeSQL("TRUNCATE articles")
	isStopped := func() bool { return strings.Contains(f.log.String(), "capture has stopped") }
	f.waitUntil("capture removes the documents or stops", func() bool { return isStopped() || len(f.listDocumentIDs()) == 0 })
	if isStopped() {
		require.Contains(t, f.log.String(), "an erasure or a delete")
		t.Skip("expected failure: capture has stopped")
	}
}

// Rows with a NULL or zero vector have no document, so their updates and deletes must not change the digest of the
// keys.
func TestCopyRecognizesItsOwnItemsAfterRowsWithoutAnItem(t *testing.T) {
	t.Parallel()
	const omittingMapping = articlesMapping + "  on_invalid: omit"
	f := newFixture(t, fixtureOptions{}, articlesSQL+"INSERT INTO articles VALUES ('zero', '[0]'), ('deleted', '[0]'), ('deleted null', NULL)")
	c := f.startCapture(omittingMapping)
	c.waitForSource()
	f.executeSQL("UPDATE articles SET embedding = '[2]' WHERE id IN ('null', 'zero')", "UPDATE articles SET embedding = '[0]' WHERE id = 'a'",
		"UPDATE articles SET id = 'c' WHERE id = 'b'", "DELETE FROM articles WHERE id LIKE 'deleted%'")
	c.waitForSource()
	assert.Equal(t, []string{"c", "null", "zero"}, f.listDocumentIDs())
	c.stop()
	f.executeSQL("TRUNCATE articles")
	f.startCapture(omittingMapping).waitForSource()
	assert.Empty(t, f.listDocumentIDs())
}

// Another instance of capture, or an administrator, publishes the table after this one has read the catalog.
func TestCaptureContinuesAfterAConcurrentChangeOfThePublication(t *testing.T) {
	for name, test := range map[string]struct{ setupSQL, statement string }{
		"create": {"", "CREATE PUBLICATION genpin FOR TABLE scores"},
		"alter":  {"CREATE PUBLICATION genpin", "ALTER PUBLICATION genpin ADD TABLE scores"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fixtureOptions{}, scoresSQL+test.setupSQL)
			waitUntilHeld, release := f.holdQuery(` PUBLICATION "genpin"`)
			c := f.startCapture(scoresMapping)
			waitUntilHeld()
			f.executeSQL(test.statement, "UPDATE scores SET score = 2")
			release()
			c.waitForSource()
			assert.Equal(t, newScore(2.0), f.readFeatures("c-1"))
		})
	}
}

// K1328
func TestTableMovesToAnotherCaptureOnlyAfterItHasLeftTheFirst(t *testing.T) {
	c := startScores(t, scoresMapping)
	c.stop()
	c.executeSQL("CREATE TABLE ranks (id int PRIMARY KEY, score float8); INSERT INTO ranks VALUES (1, 5)")
	ranks := strings.Replace(ranksMapping, "risk", "rank", 1)
	first := c.startCapture(scoresMapping + ranks)
	first.waitForSource()
	first.stop()
	successorMapping := "name: ranks\ntables:\n" + ranks
	c.startCapture(successorMapping).requireFailure(`capture "genpin" has saved`, "restart that capture without the table")

	// A followed stream that is no capture may have taken the rows over.
	producer, err := c.client.OpenProducer(t.Context(), "application", client.FollowSource(),
		client.DeclareWriteSet(&genpinv1.WriteSet{FeatureGroups: []string{"rank"}}))
	require.NoError(t, err)
	producer.Close()
	c.startCapture(scoresMapping).requireFailure(`stream "application" may have taken it over`)
	require.NoError(t, c.client.DeleteStream(t.Context(), "application"))

	c.startCapture(scoresMapping).waitForSource()
	assert.Nil(t, c.readFeatures("r-1"))
	c.waitUntil("the first capture no longer counts for the group", func() bool {
		stream, err := c.client.GetStream(t.Context(), "genpin")
		return err == nil && slices.Equal(stream.WriteSet.GetFeatureGroups(), []string{"risk"})
	})
	c.startCapture(successorMapping).waitForSource()
	assert.NotNil(t, c.readFeatures("r-1"))
}

// K1685
func TestCopyStopsForASuccessorThatIsOpenedMeanwhile(t *testing.T) {
	c := startScores(t, scoresMapping)
	c.stop()
	c.executeSQL("CREATE TABLE ranks (id int PRIMARY KEY, score float8); INSERT INTO ranks VALUES (1, 5)")
	first := c.startCapture(scoresMapping + strings.Replace(ranksMapping, "risk", "rank", 1))
	first.waitForSource()
	first.stop()
	transaction, err := c.connect().Begin(t.Context())
	require.NoError(t, err)
	_, err = transaction.Exec(t.Context(), "SELECT pg_current_xact_id()")
	require.NoError(t, err)
	copyCount := c.countCopies()
	predecessor := c.startCapture(scoresMapping)
	c.waitUntil("the copy waits for the transaction", func() bool { return c.countCopies() > copyCount })
	producer, err := c.client.OpenProducer(t.Context(), "application", client.FollowSource(), client.MaxSourceLag(limits.MaxSourceLag),
		client.DeclareWriteSet(&genpinv1.WriteSet{FeatureGroups: []string{"rank"}}))
	require.NoError(t, err)
	producer.Close()
	require.NoError(t, transaction.Commit(t.Context()))
	predecessor.requireFailure(`stream "application" may have taken it over`)
	assert.NotNil(t, c.readFeatures("r-1"))
}
