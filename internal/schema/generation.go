package schema

import (
	"math"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// A schema belongs to a generation. From format version 4 on, the sequencer stamps each element with the generation
// that has added or dropped it, and lists the generations of all changes. So one schema contains all earlier ones of its lineage,
// and Project recovers each of them. An element without a stamp is older than every stamped change.
//
// A new kind of element needs a first_generation, and a case in Stamp and in Project.

// FindGeneration returns the generation of the last stamped change of newest that is at most generation, or 0.
// That number identifies the schema of generation. newest may be nil.
func FindGeneration(newest *genpinv1.Schema, generation uint64) uint64 {
	for _, change := range slices.Backward(newest.GetChangeGenerations()) {
		if change <= generation {
			return change
		}
	}
	return 0
}

// GetGeneration returns the generation of the last stamped change of schema, or 0.
func GetGeneration(schema *genpinv1.Schema) uint64 { return FindGeneration(schema, math.MaxUint64) }

// Stamp records in changed, which is a result of Extend or Drop for previous, that it takes effect at generation.
// Lists only grow at their end, so the new elements are those beyond the lengths in previous.
func Stamp(previous, changed *genpinv1.Schema, generation uint64) {
	changed.ChangeGenerations = append(changed.ChangeGenerations, generation)
	for index, group := range changed.FeatureGroups {
		if index >= len(previous.GetFeatureGroups()) {
			// Its first columns need no stamp of their own.
			group.FirstGeneration = generation
			continue
		}
		for _, column := range group.Columns[len(previous.FeatureGroups[index].Columns):] {
			column.FirstGeneration = generation
		}
	}
	if changed.Documents != nil && previous.GetDocuments() == nil {
		changed.Documents.FirstGeneration = generation
	}
	for _, vector := range changed.Vectors[len(previous.GetVectors()):] {
		vector.FirstGeneration = generation
	}
	if changed.Keywords != nil && previous.GetKeywords() == nil {
		changed.Keywords.FirstGeneration = generation
	}
	stampRecalls(changed, generation)
	for _, edgeType := range changed.EdgeTypes[len(previous.GetEdgeTypes()):] {
		edgeType.FirstGeneration = generation
	}
	for _, edgeType := range changed.ReversibleEdgeTypes[len(previous.GetReversibleEdgeTypes()):] {
		edgeType.FirstGeneration = generation
	}
	for _, label := range changed.Labels[len(previous.GetLabels()):] {
		label.FirstGeneration = generation
	}
	for _, key := range changed.UniqueKeys[len(previous.GetUniqueKeys()):] {
		key.FirstGeneration = generation
	}
}

// Project returns the schema of generation, given newest, the schema of a descendant of generation or of generation
// itself. It does not modify newest.
//
// The result keeps all filter restrictions, because each states the generations to which it applies.
func Project(newest *genpinv1.Schema, generation uint64) *genpinv1.Schema {
	if GetGeneration(newest) <= generation {
		return newest
	}
	projected := ReopenInternalBackfills(newest, generation)
	projected.ChangeGenerations = slices.DeleteFunc(projected.ChangeGenerations, func(change uint64) bool { return change > generation })
	projected.Version -= uint64(len(newest.ChangeGenerations) - len(projected.ChangeGenerations))
	projected.FeatureGroups = removeLater(projected.FeatureGroups, generation)
	for _, group := range projected.FeatureGroups {
		group.Columns = removeLater(group.Columns, generation)
		projectReplacements(group, generation)
		if group.EndGeneration > generation {
			group.EndGeneration = 0
		}
		for _, column := range group.Columns {
			if column.EndGeneration > generation {
				column.EndGeneration = 0
			}
		}
	}
	if projected.Documents.GetFirstGeneration() > generation {
		projected.Documents = nil
	}
	if projected.Documents.GetEndGeneration() > generation {
		projected.Documents.EndGeneration = 0
	}
	if documents := projected.Documents; documents != nil {
		documents.Recall, documents.RecallChanges = projectRecall(documents.RecallChanges, generation)
	}
	if projected.Keywords.GetFirstGeneration() > generation {
		projected.Keywords = nil
	}
	projected.Vectors = removeLater(projected.Vectors, generation)
	for _, vector := range projected.Vectors {
		vector.Recall, vector.RecallChanges = projectRecall(vector.RecallChanges, generation)
		if vector.EndGeneration > generation {
			vector.EndGeneration = 0
		}
	}
	projected.EdgeTypes = removeLater(projected.EdgeTypes, generation)
	projected.ReversibleEdgeTypes = removeLater(projected.ReversibleEdgeTypes, generation)
	projected.UniqueKeys = removeLater(projected.UniqueKeys, generation)
	projected.Labels = removeLater(projected.Labels, generation)
	return projected
}

// removeLater removes the elements that were added after generation.
func removeLater[Element interface{ GetFirstGeneration() uint64 }](elements []Element, generation uint64) []Element {
	return slices.DeleteFunc(elements, func(element Element) bool { return element.GetFirstGeneration() > generation })
}
