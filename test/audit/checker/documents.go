package checker

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func getOwnTable(ownerID string) table { return table{kind: "own document", owner: ownerID} }

// getVectorTable returns the table of the vectors called name. ownerID is empty for those of the shared documents.
func getVectorTable(ownerID, name string) table { return table{kind: "vector " + name, owner: ownerID} }

func isOwnDocument(document *genpinv1.Document) bool { return document.OwnerId != "" }

// compareHits gives the order of an answer, in which an own document precedes a shared one with its score and id.
func compareHits(a, b hit) int {
	return cmp.Or(cmp.Compare(b.score, a.score), cmp.Compare(a.Id, b.Id), cmp.Compare(b.ownerID, a.ownerID))
}

func (h hit) buildItem(query *genpinv1.DocumentQuery) item {
	document := &genpinv1.Document{
		Id: h.Id, OwnerId: h.ownerID, WrittenGeneration: h.writer.generation, Score: h.score,
		Labels: h.Labels, Properties: h.Properties,
	}
	if !query.OmitText {
		document.Text = h.Text
	}
	return item{document, h.writer}
}

// listCandidates returns the documents that query can see, each with the vector that it searches, if that is usable.
func (m *model) listCandidates(query *genpinv1.DocumentQuery) []hit {
	if query.OwnerId == "" && query.VectorName == "" {
		return m.documents
	}
	candidates := slices.DeleteFunc(slices.Clone(m.documents), func(shared hit) bool { return shared.writer == nil })
	for _, own := range m.tables[getOwnTable(query.OwnerId)] {
		document := own.event.GetPutOwnDocument().Document
		candidate := hit{PutDocument: document, writer: own.writer, ownerID: query.OwnerId}
		candidate.setVector(document.Vector)
		candidates = append(candidates, candidate)
	}
	if query.VectorName == "" {
		return candidates
	}
	vectorsByOwner := map[string]map[string]version{
		"":            m.tables[getVectorTable("", query.VectorName)],
		query.OwnerId: m.tables[getVectorTable(query.OwnerId, query.VectorName)],
	}
	for index := range candidates {
		candidate := &candidates[index]
		candidate.setVector(nil)
		if put := vectorsByOwner[candidate.ownerID][candidate.Id].event.GetPutVector(); isComputedFrom(put, candidate.Text) {
			candidate.setVector(put.Vector)
		}
	}
	return candidates
}

func (h *hit) setVector(vector []float32) {
	h.vector = vector
	h.squaredNorm = computeInnerProduct(vector, vector)
}

func isComputedFrom(put *genpinv1.PutVector, text string) bool {
	switch source := put.GetComputedFrom().(type) {
	case *genpinv1.PutVector_Text:
		return source.Text == text
	case *genpinv1.PutVector_TextSha256:
		return source.TextSha256 == fmt.Sprintf("%x", sha256.Sum256([]byte(text)))
	}
	return false
}

// fetchDocuments answers a query with ids.
func (m *model) fetchDocuments(query *genpinv1.DocumentQuery) (items []item) {
	for _, id := range slices.Compact(slices.Sorted(slices.Values(query.Ids))) {
		if own, exists := m.tables[getOwnTable(query.OwnerId)][id]; exists {
			found := hit{PutDocument: own.event.GetPutOwnDocument().Document, writer: own.writer, ownerID: query.OwnerId}
			items = append(items, found.buildItem(query))
		}
		if index, exists := m.documentIndexes[id]; exists && m.documents[index].writer != nil {
			items = append(items, m.documents[index].buildItem(query))
		}
	}
	return items
}
