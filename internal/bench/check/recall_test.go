package check

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/bench/source"
)

// answerWithout returns the answer of a search that has missed the documents of ranks, which descend.
func (f *fixture) answerWithout(query source.Query, ranks ...int) *genpinv1.GetContextResponse {
	response := f.answerAt(query, openGeneration)
	documents := f.snapshots[openGeneration].search(f.dataset.BuildRequest(query).Documents, response.Walk.Steps)
	for _, rank := range ranks {
		documents = slices.Delete(documents, rank, rank+1)
	}
	response.Documents = documents[:source.K]
	return response
}

func TestRecallCountsTheMissingDocumentsOfTheExactTop(t *testing.T) {
	f := newFixture(t, "recall=0.9")
	query := f.drawQuery(1)
	f.record(Read{Query: query}, f.answerWithout(query))
	f.record(Read{Query: query}, f.answerWithout(query, source.K+1, source.K, 7, 0))
	require.ElementsMatch(t, []float64{1, 0.9}, f.requireViolations().Recalls)

	exact := newFixture(t)
	exact.record(Read{Query: query}, exact.answerWithout(query, 7))
	require.Empty(t, exact.requireViolations("P8").Recalls)
}

func TestApproximateSearchMustFillItsHitsAndFindItsOwnVector(t *testing.T) {
	f := newFixture(t, "recall=0.9")
	query := f.drawQuery(1)
	short := f.answerWithout(query)
	short.Documents = short.Documents[:source.K-1]
	f.record(Read{Query: query}, short)
	f.requireViolations("P8")

	query.Vector = f.dataset.GetDocument(source.NewKey(source.KindDocument, 3, 0, 0), 0).Vector
	f.record(Read{Query: query}, f.answerWithout(query, 0))
	f.requireViolations("P8")
}

func TestRepeatOfALeasedSearchMustBeIdentical(t *testing.T) {
	f := newFixture(t, "recall=0.9")
	read := Read{Query: f.drawQuery(1)}
	f.RecordRequest(&read)
	answer, lease := f.RecordAnswer(&read, f.encode(f.answerWithout(read.Query, 7)))
	repeat := Read{Query: read.Query, Lease: lease, DocumentDigest: answer.DocumentDigest}
	f.record(repeat, f.answerWithout(read.Query, 7))
	f.requireViolations()
	f.record(repeat, f.answerWithout(read.Query, 8))
	f.requireViolations("P8")
}
