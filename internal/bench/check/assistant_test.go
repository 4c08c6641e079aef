package check

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/bench/source"
)

// recordAssistantReads records reads of the assistant profile while the data changes. plantError gets the request
// that the naive server evaluates, and returns nil or a change to the documents that it finds.
func recordAssistantReads(
	t *testing.T, plantError func(*genpinv1.DocumentQuery) documentChange,
) *fixture {
	f := newFixture(t, "document_properties=true", "own_documents_per_customer=2", "owner_count=10")
	for round := range uint32(100) {
		f.commit()
		query := f.drawQuery(round % 20)
		query.HasPredicates = true
		query.HasFilter = round%7 == 0
		response := f.answerAt(query, f.generation)
		documentQuery := proto.CloneOf(f.dataset.BuildRequest(query).Documents)
		changeDocuments := plantError(documentQuery)
		documents := f.snapshots[f.generation].search(documentQuery, response.Walk.Steps)
		if changeDocuments != nil {
			documents = changeDocuments(documents)
		}
		response.Documents = documents[:min(len(documents), source.K)]
		f.record(Read{Query: query}, response)
	}
	return f
}

type documentChange = func([]*genpinv1.Document) []*genpinv1.Document

func TestAssistantReadsAreAccepted(t *testing.T) {
	countByIsOwn := map[bool]int{}
	recordAssistantReads(t, func(*genpinv1.DocumentQuery) documentChange {
		return func(documents []*genpinv1.Document) []*genpinv1.Document {
			for _, document := range documents {
				countByIsOwn[document.OwnerId != ""]++
			}
			return documents
		}
	}).requireViolations()
	require.Len(t, countByIsOwn, 2, "the answers must have shared and own documents")
}

func TestIgnoredConditionOfTheAssistantIsRejected(t *testing.T) {
	for index, name := range []string{"devices", "language", "start of the range", "end of the range"} {
		t.Run(name, func(t *testing.T) {
			recordAssistantReads(t, func(query *genpinv1.DocumentQuery) documentChange {
				query.Predicate.AllOf = slices.Delete(query.Predicate.AllOf, index, index+1)
				return nil
			}).requireViolations("P8")
		})
	}
}

func TestWrongDocumentsOfTheAssistantAreRejected(t *testing.T) {
	removeDocuments := func(isOwn bool) documentChange {
		return func(documents []*genpinv1.Document) []*genpinv1.Document {
			return slices.DeleteFunc(documents, func(d *genpinv1.Document) bool { return (d.OwnerId != "") == isOwn })
		}
	}
	for name, change := range map[string]documentChange{
		"shared documents missing": removeDocuments(false),
		"own documents missing":    removeDocuments(true),
		"wrong property": func(documents []*genpinv1.Document) []*genpinv1.Document {
			for _, document := range documents {
				document.Properties = proto.CloneOf(document.Properties)
				document.Properties.Fields[source.PublishedName] = structpb.NewStringValue("2000-01-01")
			}
			return documents
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := recordAssistantReads(t, func(*genpinv1.DocumentQuery) documentChange { return change })
			require.NotEmpty(t, f.TakeReport().ViolationCounts)
		})
	}
}
