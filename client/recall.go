package client

import (
	"context"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
)

// SetRecall makes the searches of a vector approximate, so that they return on average at least the share recall of
// the exact top k. A recall of 1 makes them exact again. vectorName is empty for the default vector. The cluster builds
// the index in the background, and searches exactly until then. SetRecall returns the resulting schema.
func (c *Client) SetRecall(ctx context.Context, vectorName string, recall float64) (*genpinv1.Schema, error) {
	if recall == 0 {
		return nil, apierror.NewInvalidField("recall", recall, "expected %v to 1, where 1 is exact search", limits.MinRecall)
	}
	// An empty extension returns the newest schema, also during an initial load.
	current, err := c.ExtendSchema(ctx, &genpinv1.Schema{})
	if err != nil {
		return nil, err
	}
	vector := schema.NewIndex(current).FindVector(vectorName)
	if vector == nil {
		return nil, apierror.NewInvalidField("vector_name", vectorName, "the schema has no such vector")
	}
	addition := &genpinv1.Schema{BaseGeneration: new(schema.GetGeneration(current))}
	if vectorName == "" {
		addition.Documents = &genpinv1.DocumentSchema{Dimension: vector.Dimension, Metric: vector.Metric, Recall: recall}
	} else {
		addition.Vectors = []*genpinv1.VectorSchema{
			{Name: vectorName, Dimension: vector.Dimension, Metric: vector.Metric, Recall: recall},
		}
	}
	return c.ExtendSchema(ctx, addition)
}
