package capture_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// A job writes the embeddings of manuals to their own table. A call's row has its embedding, and the text that that
// was computed from. Every id of a call is also that of a manual.
const (
	embeddingsSQL = `CREATE TABLE manuals (id int PRIMARY KEY, body text, old_embedding real[]);
		CREATE TABLE embeddings (manual int PRIMARY KEY, digest bytea, embedding real[]);
		CREATE TABLE calls (id int PRIMARY KEY, customer text, body text, embedded_body text, embedding real[]);
		ALTER TABLE manuals REPLICA IDENTITY FULL; ALTER TABLE embeddings REPLICA IDENTITY FULL;
		ALTER TABLE calls REPLICA IDENTITY FULL;`
	oldManualsMapping = "tables:\n- table: manuals\n  documents: [{id: '{id}', text: body, vector: old_embedding, dimension: 1}]\n"
	embeddingsMapping = `tables:
- table: manuals
  documents: [{id: '{id}', text: body}]
- table: embeddings
  vectors: [{name: second, id: '{manual}', text_sha256: digest, vector: embedding, dimension: 2, metric: inner_product}]
- table: calls
  documents: [{id: '{id}', owner: '{customer}', text: body}]
  vectors: [{name: second, id: '{id}', owner: '{customer}', text: embedded_body, vector: embedding, dimension: 2, metric: inner_product}]
`
	// visibleNotesSQL has the documents that a customer can see. score is NULL without a usable vector.
	visibleNotesSQL = `(SELECT m.id::text, '' AS owner, CASE WHEN digest = sha256(convert_to(coalesce(body, ''), 'UTF8'))
			THEN nullif(embedding[1], 'NaN') END AS score FROM manuals m LEFT JOIN embeddings ON manual = m.id
		UNION ALL SELECT id::text, customer, CASE WHEN coalesce(body, '') = coalesce(embedded_body, '')
			THEN nullif(embedding[1], 'NaN') END FROM calls WHERE customer = '%s') notes`
)

func drawNoteStatement(random *rand.Rand) string {
	pick := func(values ...string) string { return values[random.IntN(len(values))] }
	drawText := func() string { return pick("'é'", "'é'", "'é'", "'b'", "NULL") }
	id := random.IntN(10)
	embedding := pick("'{1,0}'", "'{2,0}'", "'{2,1}'", "'{3,0}'", "'{NaN,0}'", "NULL")
	switch random.IntN(8) {
	case 0:
		return fmt.Sprintf("DELETE FROM %s = %d", pick("manuals WHERE id", "embeddings WHERE manual", "calls WHERE id"), id)
	case 1, 2:
		return fmt.Sprintf("INSERT INTO manuals VALUES (%d, %s) ON CONFLICT (id) DO UPDATE SET body = excluded.body", id, drawText())
	case 3, 4:
		return fmt.Sprintf(`INSERT INTO embeddings VALUES (%d, sha256(convert_to(%s, 'UTF8')), %s)
			ON CONFLICT (manual) DO UPDATE SET digest = excluded.digest, embedding = excluded.embedding`, id, drawText(), embedding)
	}
	return fmt.Sprintf(`INSERT INTO calls VALUES (%d, %s, %s, %s, %s) ON CONFLICT (id) DO UPDATE SET
		(customer, body, embedded_body, embedding) = (excluded.customer, excluded.body, excluded.embedded_body, excluded.embedding)`,
		id, pick("'ann'", "'ann'", "'bob'", "NULL"), drawText(), drawText(), embedding)
}

// requireNotesEqualSQL returns the number of hits that it has compared.
func (f *fixture) requireNotesEqualSQL() (hitCount int) {
	f.t.Helper()
	for _, ownerID := range []string{"", "ann", "bob"} {
		query := &genpinv1.DocumentQuery{VectorName: "second", Vector: []float32{1, 0}, OwnerId: ownerID}
		response := f.read(&genpinv1.GetContextRequest{Documents: query})
		var hits []string
		for _, document := range response.Documents {
			hits = append(hits, document.OwnerId+"/"+document.Id)
		}
		expected := f.queryText(fmt.Sprintf(`(SELECT count(*) - count(score) || ' missing: ' || coalesce(string_agg(owner || '/' || id, ' '
			ORDER BY score DESC, id, owner DESC) FILTER (WHERE score IS NOT NULL), '') FROM `+visibleNotesSQL+`)`, ownerID))
		require.Equal(f.t, expected, fmt.Sprint(response.MissingVectorCount, " missing: ", strings.Join(hits, " ")), ownerID)
		hitCount += len(hits)
	}
	return hitCount
}

func TestVectorsAndOwnDocumentsAgreeWithSQL(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{}, embeddingsSQL+"INSERT INTO manuals VALUES (1, 'é', '{1}')")
	c := f.startCapture(oldManualsMapping)
	c.waitForSource()
	require.Equal(t, []string{"1"}, f.listDocumentIDs())
	c.stop()
	c = f.startCapture(embeddingsMapping)
	c.waitForSource()
	_, err := f.client.DropFromSchema(t.Context(), &genpinv1.DropFromSchemaRequest{DefaultVector: true})
	require.NoError(t, err)

	random := rand.New(rand.NewPCG(1, 2))
	hitCount := 0
	for round := range 12 {
		var statements []string
		for range 25 {
			statements = append(statements, drawNoteStatement(random))
		}
		// A copy must delete exactly the own documents, vectors and marks that no row gives.
		isCopied := round%4 == 3
		if isCopied {
			c.stop()
			statements = append([]string{"TRUNCATE calls, embeddings"}, statements...)
		}
		f.executeSQL(strings.Join(statements, "; "))
		if isCopied {
			c = f.startCapture(embeddingsMapping)
		}
		c.waitForSource()
		hitCount += f.requireNotesEqualSQL()
		assert.Equal(t, f.queryText(`((SELECT count(*) FROM calls WHERE embedding[1] = 'NaN' AND customer IS NOT NULL) +
			(SELECT count(*) FROM embeddings WHERE embedding[1] = 'NaN' OR embedding IS NOT NULL AND digest IS NULL))`), fmt.Sprint(len(f.listMarks())))
	}
	assert.Greater(t, hitCount, 50)
	assert.NotContains(t, f.log.String(), "capture has stopped")
}
