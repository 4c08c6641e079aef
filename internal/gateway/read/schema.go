package read

import (
	"cmp"
	"context"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
	"github.com/bilmora/genpin/row"
)

// SchemaSource provides the schema of a generation.
type SchemaSource interface {
	// FindSchema returns the cached schema whose Generation is schemaGeneration, or nil. It does not block.
	FindSchema(schemaGeneration uint64) *schema.Index
	// FetchSchema returns the schema of generation, and asks the stores for it if necessary.
	FetchSchema(ctx context.Context, generation uint64) (*schema.Index, *apierror.Error)
}

// RecordSchema notes the schema that a replica's response gives for the generation of the attempt.
func (r *Read) RecordSchema(schemas storewire.GenerationSchemas) {
	listed := schemas.FindSchema(r.Generation)
	r.schemaGeneration = max(r.schemaGeneration, listed.SchemaGeneration)
	r.hasFormat5 = r.hasFormat5 || listed.HasFormat5
}

// ApplyCachedSchema checks a delivered read against the schema of its generation, and may set Err. It does not block.
// If it returns false, the caller must call FetchSchema before Complete.
func (r *Read) ApplyCachedSchema() (isApplied bool) {
	// A store that refuses the query cannot name the request's field, so the schema's error is preferred.
	hasStoreResult := r.Generation != 0 && (r.Err == nil || r.Err.Reason == apierror.InvalidArgument)
	hasQuery := r.hasFeatures || r.hasWalk || r.hasDocuments
	if r.schema != nil || !hasStoreResult || !hasQuery {
		return true
	}
	index := r.factory.schemas.FindSchema(r.schemaGeneration)
	if index == nil {
		return false
	}
	refusal := r.checkAgainstSchema(index)
	// Before format version 4, the schema grows without a new generation.
	if r.schemaGeneration == 0 && (refusal != nil || r.hasUnknownColumns(index)) {
		return false
	}
	r.setSchema(index, refusal)
	return true
}

// FetchSchema is ApplyCachedSchema for a schema that is not cached. It sets Err if the fetch fails.
func (r *Read) FetchSchema(ctx context.Context) {
	index, err := r.factory.schemas.FetchSchema(ctx, r.Generation)
	if err != nil {
		r.Err = r.addSchemaShard(err)
		return
	}
	r.setSchema(index, r.checkAgainstSchema(index))
}

func (r *Read) setSchema(index *schema.Index, refusal *apierror.Error) {
	r.schema = index
	r.schemaGeneration = index.Generation
	if refusal != nil {
		r.Err = refusal
	}
	if r.Err == nil && (index.HasHiddenValues || r.hasFeatureMark) {
		r.Err = r.inspectFeatures()
	}
}

// inspectFeatures returns the error of the first invalid row that is not hidden. It sets hasDroppedValues.
func (r *Read) inspectFeatures() *apierror.Error {
	for groups := (wire.Reader{Rest: r.features}); groups.Next(); {
		stored := decodeStoredGroup(groups.Bytes)
		group, isActive := r.schema.FindSlot(stored.name)
		switch {
		case group != nil && (group.IsDropped() || !isActive):
			r.hasDroppedValues = true
		case storewire.IsMark(stored.packedRow):
			return schema.NewInvalidItemError(stored.packedRow, stored.writtenGeneration)
		case group != nil && (group.HasDroppedColumns() || len(stored.name) != len(group.Name)):
			r.hasDroppedValues = true
		}
	}
	return nil
}

// checkAgainstSchema refuses a request that names something which index lacks.
func (r *request) checkAgainstSchema(index *schema.Index) *apierror.Error {
	for _, name := range r.featureQuery.Groups {
		if _, err := index.CheckGroup("features.groups", name); err != nil {
			return err
		}
	}
	for _, key := range r.keys {
		if err := index.CheckUniqueKey(key.field+".name", key.Name); err != nil {
			return err
		}
	}
	for _, name := range r.walkQuery.EdgeTypes {
		if err := index.CheckEdgeType("walk.edge_types", name); err != nil {
			return err
		}
	}
	if err := r.checkReverseHops(index); err != nil {
		return err
	}
	if !r.hasDocuments || r.isFetch() {
		return nil
	}
	query := &r.documentQuery
	if query.VectorName != "" {
		if _, err := index.GetVector("documents.vector_name", query.VectorName); err != nil {
			return err
		}
	}
	for _, filter := range query.Filters {
		if err := index.CheckLabel("documents.filters.name", filter.Name); err != nil {
			return err
		}
	}
	if query.Text != "" && index.Schema.Keywords == nil {
		return apierror.NewInvalidField("documents.text", query.Text, `the schema has no keywords; extend it with {"keywords": {}}`)
	}
	if !r.hasRanking(vectorRanking) {
		return r.checkPredicateLabels(index)
	}
	return cmp.Or(r.checkPredicateLabels(index), index.CheckVector("documents.vector", query.VectorName, query.Vector))
}

// hasUnknownColumns reports whether the read must name a column that index lacks.
func (r *Read) hasUnknownColumns(index *schema.Index) bool {
	if !r.needsFeatureRewrite() {
		return false
	}
	for groups := (wire.Reader{Rest: r.features}); groups.Next(); {
		stored := decodeStoredGroup(groups.Bytes)
		group, _ := index.FindSlot(stored.name)
		if group == nil || row.GetColumnCount(stored.packedRow) > uint64(len(group.Columns)) {
			return true
		}
	}
	return false
}

// storedGroup is an element of Read.features, which it aliases, as addFeatures has encoded it.
type storedGroup struct {
	name              []byte
	writtenGeneration uint64
	packedRow         []byte
	entityID          []byte
}

func decodeStoredGroup(encoded []byte) (stored storedGroup) {
	for fields := (wire.Reader{Rest: encoded}); fields.Next(); {
		switch fields.Number {
		case fieldnumber.FeatureGroupName:
			stored.name = fields.Bytes
		case fieldnumber.FeatureGroupWrittenGeneration:
			stored.writtenGeneration = fields.Integer
		case fieldnumber.FeatureGroupPackedRow:
			stored.packedRow = fields.Bytes
		case fieldnumber.FeatureGroupEntityID:
			stored.entityID = fields.Bytes
		}
	}
	return stored
}

// addSchemaShard makes the error of a schema fetch name a shard that the read uses. No replica of any shard has
// supplied the schema.
func (r *Read) addSchemaShard(err *apierror.Error) *apierror.Error {
	stores := &r.factory.config.Stores
	switch {
	case r.hasFeatures:
		return err.WithShard(genpinv1.Store_STORE_FEATURE, cluster.GetKeyShard(r.featureQuery.EntityId, stores.Feature.ShardCount))
	case r.hasWalk:
		return err.WithShard(genpinv1.Store_STORE_GRAPH, cluster.GetKeyShard(r.walkQuery.StartNodeId, stores.Graph.ShardCount))
	}
	return err.WithShard(genpinv1.Store_STORE_DOCUMENT, 0)
}
