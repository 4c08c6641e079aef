package check

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/bench/source"
)

// ownCase is a correct answer with an own document, which a transaction has just replaced.
type ownCase struct {
	*fixture
	query    source.Query
	response *genpinv1.GetContextResponse
	// index is that of the own document in response.
	index int
}

func newOwnCase(t *testing.T) *ownCase {
	c := &ownCase{fixture: newFixture(t, "own_documents_per_customer=3", "vector_name=second")}
	write := c.commitUntil(func(write source.Write) bool {
		return write.Key.Kind() == source.KindOwnDocument && !write.Stamp.IsDelete()
	})
	c.query = c.drawQuery(write.Key.Index())
	c.query.Vector = c.dataset.GetDocument(write.Key, write.Stamp).Vector
	c.response = c.answerAt(c.query, c.generation)
	c.index = slices.IndexFunc(c.response.Documents, func(document *genpinv1.Document) bool { return write.Key.HasID(document.Id) })
	require.NotEqual(t, -1, c.index)
	return c
}

func TestOwnDocumentsAndNamedVectorsAreAccepted(t *testing.T) {
	c := newOwnCase(t)
	c.record(Read{Query: c.query}, c.response)
	for round := range uint32(200) {
		c.commit()
		query := c.drawQuery(round % 20)
		query.HasPredicates = round%3 == 0
		c.record(Read{Query: query}, c.answerAt(query, c.generation))
	}
	c.requireViolations()
}

func TestWrongOwnDocumentsAndVectorsAreRejected(t *testing.T) {
	for name, plantError := range map[string]func(*ownCase){
		"own document left out": func(c *ownCase) {
			ranked := c.snapshots[c.generation].search(c.dataset.BuildRequest(c.query).Documents, nil)
			c.response.Documents = slices.Delete(ranked, c.index, c.index+1)[:source.K]
		},
		"documents of another owner": func(c *ownCase) {
			other := c.query
			other.Customer = (other.Customer + 1) % 20
			documents := c.response.Documents
			c.response = c.answerAt(other, c.generation)
			c.response.Documents = documents
			c.query = other
		},
		"own document returned as shared": func(c *ownCase) { c.response.Documents[c.index].OwnerId = "" },
		"vector of the earlier text": func(c *ownCase) {
			state := c.snapshots[c.generation]
			key := "vector " + c.response.Documents[c.index].Id
			state[key] = c.snapshots[openGeneration][key]
			c.response = c.answerAt(c.query, c.generation)
		},
		"vector missing": func(c *ownCase) { c.response.MissingVectorCount = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			c := newOwnCase(t)
			plantError(c)
			c.record(Read{Query: c.query}, c.response)
			require.NotEmpty(t, c.TakeReport().ViolationCounts)
		})
	}
}
