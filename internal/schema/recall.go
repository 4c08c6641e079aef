package schema

import (
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
)

// The recall of a vector is the only setting of a schema that can change. Its recall_changes has every value with the
// generation that set it, so that Project can recover the earlier ones.

// IsApproximate reports whether the searches of vector are to use an approximate index.
func IsApproximate(vector *Vector) bool {
	return vector.GetEndGeneration() == 0 && vector.GetRecall() != 0 && vector.GetRecall() < 1
}

// FindRecallField returns the path of the first recall of addition, or an empty string if it has none.
func FindRecallField(addition *genpinv1.Schema) string {
	if addition.GetDocuments().GetRecall() != 0 {
		return "documents.recall"
	}
	if slices.ContainsFunc(addition.GetVectors(), func(vector *Vector) bool { return vector.GetRecall() != 0 }) {
		return "vectors.recall"
	}
	return ""
}

func checkRecall(recall float64) *apierror.Error {
	isInRange := recall >= limits.MinRecall && recall <= 1
	if recall != 0 && !isInRange {
		return apierror.NewInvalidField("recall", recall, "expected %v to 1, where 1 is exact search", limits.MinRecall)
	}
	return nil
}

// changeRecall returns the recall and recall_changes that current has after it is extended by added.
// baseGeneration is that of the addition, and may be nil.
func changeRecall(current, added *Vector, baseGeneration *uint64) (float64, []*genpinv1.RecallChange) {
	// A caller may return the schema that it has fetched, which must not undo a change that was made since.
	fetchedCount := len(added.RecallChanges)
	isFetched := fetchedCount > 0 && fetchedCount <= len(current.RecallChanges) &&
		added.RecallChanges[fetchedCount-1].GetFirstGeneration() == current.RecallChanges[fetchedCount-1].FirstGeneration &&
		added.Recall == current.RecallChanges[fetchedCount-1].Recall
	// That change is concurrent with the call, or later than it, so the call is ordered before it.
	isSuperseded := baseGeneration != nil && len(current.RecallChanges) > 0 &&
		current.RecallChanges[len(current.RecallChanges)-1].FirstGeneration > *baseGeneration
	if added.Recall == 0 || added.Recall == current.Recall || isFetched || isSuperseded {
		return current.Recall, current.RecallChanges
	}
	return added.Recall, append(current.RecallChanges, &genpinv1.RecallChange{Recall: added.Recall})
}

// stampRecalls gives generation to the changes of recall that have none yet.
func stampRecalls(changed *genpinv1.Schema, generation uint64) {
	for _, vector := range ListVectors(changed) {
		for _, change := range vector.RecallChanges {
			if change.FirstGeneration == 0 {
				change.FirstGeneration = generation
			}
		}
	}
}

// projectRecall returns the recall and recall_changes of generation. It modifies changes.
func projectRecall(changes []*genpinv1.RecallChange, generation uint64) (float64, []*genpinv1.RecallChange) {
	changes = removeLater(changes, generation)
	if len(changes) == 0 {
		return 0, nil
	}
	return changes[len(changes)-1].Recall, changes
}
