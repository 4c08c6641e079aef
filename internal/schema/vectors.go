package schema

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
)

// Vector describes a named vector or, with the empty name, the default vector. As with a column, its name is never used
// again after a drop, so a stored vector always has the dimension that the schema gives for its name.
type Vector = genpinv1.VectorSchema

// ListVectors returns the default vector of schema, if it has one, and then its named vectors, dropped ones included.
func ListVectors(schema *genpinv1.Schema) []*Vector {
	documents := schema.GetDocuments()
	if documents == nil {
		return schema.GetVectors()
	}
	return slices.Concat([]*Vector{newDefaultVector(documents)}, schema.Vectors)
}

func newDefaultVector(documents *genpinv1.DocumentSchema) *Vector {
	return &Vector{
		Dimension: documents.Dimension, Metric: documents.Metric,
		FirstGeneration: documents.FirstGeneration, EndGeneration: documents.EndGeneration,
		Recall: documents.Recall, RecallChanges: documents.RecallChanges,
	}
}

func indexVectors(schema *genpinv1.Schema) map[string]*Vector {
	vectorByName := map[string]*Vector{}
	for _, vector := range ListVectors(schema) {
		vectorByName[vector.Name] = vector
	}
	return vectorByName
}

// FindVector returns the vector called name, which may be dropped, or nil.
func (x *Index) FindVector(name string) *Vector { return x.vectors[name] }

// GetVector returns the named vector called name, or an error that names field if that is absent or dropped.
func (x *Index) GetVector(field, name string) (*Vector, *apierror.Error) {
	vector := x.vectors[name]
	switch {
	case vector == nil || name == "":
		return nil, newUnknownVectorError(field, name)
	case vector.EndGeneration != 0:
		return nil, newDroppedError(field, name, vector.EndGeneration)
	}
	return vector, nil
}

func newUnknownVectorError(field, name string) *apierror.Error {
	return apierror.NewInvalidField(field, name, "the schema has no such named vector")
}

// CheckVector checks the components of a document's or a query's vector. name is empty for the default vector, and
// otherwise one that GetVector has accepted.
func (x *Index) CheckVector(field, name string, components []float32) *apierror.Error {
	var problem string
	vector := x.vectors[name]
	switch {
	case vector == nil && len(x.vectors) == 0:
		problem = "the schema has no document settings"
	case vector == nil:
		problem = "the schema has only named vectors"
	case vector.EndGeneration != 0:
		problem = fmt.Sprintf("the default vector was dropped at generation %d; use a named vector", vector.EndGeneration)
	case len(components) != int(vector.Dimension):
		problem = fmt.Sprint("expected dimension ", vector.Dimension)
	}
	if problem != "" {
		return apierror.NewInvalidField(field, fmt.Sprint(len(components), " components"), "%s", problem)
	}
	isZero := true
	for i, component := range components {
		if !(math.Abs(float64(component)) <= limits.MaxVectorComponent) {
			return apierror.NewInvalidField(fmt.Sprintf("%s[%d]", field, i), component,
				"expected a finite number of magnitude at most %g", limits.MaxVectorComponent)
		}
		isZero = isZero && component == 0
	}
	if isZero && vector.Metric == genpinv1.Metric_METRIC_COSINE {
		return apierror.NewInvalidField(field, "all zeros", "the cosine metric needs a vector that is not zero")
	}
	return nil
}

// extendVectors adds the vectors of addition that schema lacks. It skips those that addition lists as dropped, because
// a caller may return the schema that it has fetched.
func extendVectors(schema, addition *genpinv1.Schema) *apierror.Error {
	vectorByName := indexVectors(schema)
	if documents := addition.GetDocuments(); documents != nil && documents.EndGeneration == 0 {
		if err := checkAddedVector(vectorByName[""], newDefaultVector(documents)); err != nil {
			return err.WithFieldPrefix("documents.")
		}
		schema.Documents = cmp.Or(schema.Documents, &genpinv1.DocumentSchema{Dimension: documents.Dimension, Metric: documents.Metric})
		schema.Documents.Recall, schema.Documents.RecallChanges = changeRecall(
			newDefaultVector(schema.Documents), newDefaultVector(documents), addition.BaseGeneration)
	}
	activeCount := len(slices.DeleteFunc(slices.Clone(schema.Vectors), func(vector *Vector) bool { return vector.EndGeneration != 0 }))
	for position, added := range addition.GetVectors() {
		if added.GetEndGeneration() != 0 {
			continue
		}
		err := CheckName("name", added.GetName())
		if err == nil {
			err = checkAddedVector(vectorByName[added.Name], added)
		}
		if err != nil {
			return err.WithFieldPrefix(fmt.Sprintf("vectors[%d].", position))
		}
		current := vectorByName[added.Name]
		if current == nil {
			current = &Vector{Name: added.Name, Dimension: added.Dimension, Metric: added.Metric}
			vectorByName[added.Name] = current
			schema.Vectors = append(schema.Vectors, current)
			activeCount++
		}
		current.Recall, current.RecallChanges = changeRecall(current, added, addition.BaseGeneration)
		if activeCount > limits.MaxNamedVectors {
			return apierror.NewLimitExceeded("vectors", activeCount, limits.MaxNamedVectors, "vectors that are not dropped")
		}
	}
	return nil
}

// checkAddedVector checks added against current, the schema's vector of that name or nil.
func checkAddedVector(current, added *Vector) *apierror.Error {
	switch {
	case added.Dimension < 1 || added.Dimension > limits.MaxVectorDimension:
		return apierror.NewInvalidField("dimension", added.Dimension, "expected 1 to %d", limits.MaxVectorDimension)
	case added.Metric != genpinv1.Metric_METRIC_COSINE && added.Metric != genpinv1.Metric_METRIC_INNER_PRODUCT:
		return apierror.NewInvalidField("metric", added.Metric, "expected METRIC_COSINE or METRIC_INNER_PRODUCT")
	case checkRecall(added.Recall) != nil:
		return checkRecall(added.Recall)
	case current == nil:
		return nil
	case current.EndGeneration != 0 && added.Name == "":
		return apierror.NewInvalidField("dimension", added.Dimension,
			"the default vector was dropped at generation %d; use a named vector", current.EndGeneration)
	case current.EndGeneration != 0:
		return newDroppedError("name", added.Name, current.EndGeneration)
	case current.Dimension != added.Dimension:
		return apierror.NewInvalidField("dimension", added.Dimension, "the dimension is already %d", current.Dimension)
	case current.Metric != added.Metric:
		return apierror.NewInvalidField("metric", added.Metric, "the metric is already %s", current.Metric)
	}
	return nil
}

// dropVectors sets the end_generation of the vectors of schema that request names, unless they have one.
func dropVectors(schema *genpinv1.Schema, request *genpinv1.DropFromSchemaRequest, generation uint64) *apierror.Error {
	for position, name := range request.GetVectors() {
		index := slices.IndexFunc(schema.Vectors, func(vector *Vector) bool { return vector.Name == name })
		if index < 0 {
			return newUnknownVectorError(fmt.Sprintf("vectors[%d]", position), name)
		}
		schema.Vectors[index].EndGeneration = cmp.Or(schema.Vectors[index].EndGeneration, generation)
	}
	if !request.GetDefaultVector() {
		return nil
	}
	if schema.Documents == nil {
		return apierror.NewInvalidField("default_vector", true, "the schema has no default vector")
	}
	schema.Documents.EndGeneration = cmp.Or(schema.Documents.EndGeneration, generation)
	return nil
}
