// Package schema validates schemas and events, and converts events to store mutations.
// Whatever it accepts, every store can apply and every client can decode.
package schema

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
)

// Index is an immutable schema, prepared for lookups by name.
type Index struct {
	Schema *genpinv1.Schema
	// Generation is GetGeneration of Schema.
	Generation uint64
	// HasHiddenValues is set if a group or a column has been dropped, or a group replaced.
	HasHiddenValues bool
	groups          map[string]*Group
	edgeTypes       declaredNames
	labels          declaredNames
	uniqueKeys      declaredNames
	// vectors has the default vector under the empty name.
	vectors map[string]*Vector
}

// Group is one feature group of an Index.
type Group struct {
	*genpinv1.FeatureGroupSchema
	columnIndexes  map[string]int
	droppedIndexes []int
	usesSecondSlot bool
	// The lengths of the longest name of a column, and of all together.
	maxNameBytes, totalNameBytes int
}

// BoundNameBytes returns the most that the names of columnCount columns can have together.
func (g *Group) BoundNameBytes(columnCount int) int {
	return min(columnCount*g.maxNameBytes, g.totalNameBytes)
}

// NewIndex indexes schema, which may be nil and must not change afterwards.
func NewIndex(schema *genpinv1.Schema) *Index {
	if schema == nil {
		schema = &genpinv1.Schema{}
	}
	index := &Index{
		Schema:     schema,
		Generation: GetGeneration(schema),
		groups:     make(map[string]*Group, len(schema.FeatureGroups)),
		edgeTypes:  newDeclaredNames(schema.EdgeTypes),
		labels:     newDeclaredNames(schema.Labels),
		uniqueKeys: newDeclaredNames(schema.UniqueKeys),
		vectors:    indexVectors(schema),
	}
	for _, group := range schema.FeatureGroups {
		indexed := &Group{FeatureGroupSchema: group, columnIndexes: make(map[string]int, len(group.Columns))}
		for i, column := range group.Columns {
			indexed.columnIndexes[column.Name] = i
			indexed.maxNameBytes = max(indexed.maxNameBytes, len(column.Name))
			indexed.totalNameBytes += len(column.Name)
			if column.EndGeneration != 0 {
				indexed.droppedIndexes = append(indexed.droppedIndexes, i)
			}
		}
		index.groups[group.Name] = indexed
		indexed.usesSecondSlot = UsesSecondSlot(group, math.MaxUint64)
		hasDrops := indexed.IsDropped() || indexed.HasDroppedColumns()
		index.HasHiddenValues = index.HasHiddenValues || hasDrops || len(group.Replacements) > 0
	}
	return index
}

// GetGroup returns the feature group called name, which may be dropped, or nil.
func (x *Index) GetGroup(name string) *Group { return x.groups[name] }

// CheckGroup returns the feature group called name, or an error that names field if that is absent or dropped.
func (x *Index) CheckGroup(field, name string) (*Group, *apierror.Error) {
	group, err := x.findGroup(field, name)
	if err == nil && group.IsDropped() {
		return nil, newDroppedError(field, name, group.EndGeneration)
	}
	return group, err
}

// findGroup is CheckGroup that accepts a dropped group.
func (x *Index) findGroup(field, name string) (*Group, *apierror.Error) {
	if group := x.groups[name]; group != nil {
		return group, nil
	}
	return nil, apierror.NewInvalidField(field, name, "the schema has no such feature group")
}

// CheckID checks an entity, node or document id.
func CheckID(field, id string) *apierror.Error { return checkText(field, id, limits.MaxIDBytes) }

// CheckName checks the name of a group, column, type, stream or backfill.
func CheckName(field, name string) *apierror.Error {
	if strings.IndexByte(name, 0) >= 0 {
		return apierror.NewInvalidField(field, name, "a name must not contain U+0000")
	}
	return checkText(field, name, limits.MaxNameBytes)
}

func checkText(field, text string, maxBytes int) *apierror.Error {
	switch {
	case text == "":
		return apierror.NewInvalidField(field, text, "a value is required")
	case len(text) > maxBytes:
		return apierror.NewLimitExceeded(field, len(text), maxBytes, "bytes")
	case !utf8.ValidString(text):
		return apierror.NewInvalidField(field, text, "expected UTF-8")
	}
	return nil
}

// Extend returns current plus whatever addition has that current lacks. The version increases only
// if something was added. It is deterministic and modifies neither argument; current may be nil.
func Extend(current, addition *genpinv1.Schema) (*genpinv1.Schema, error) {
	result := &genpinv1.Schema{}
	if current != nil {
		result = proto.CloneOf(current)
	}
	initialSize := result.SizeVT()
	if count := len(addition.GetFeatureGroups()); count > limits.MaxFeatureGroups {
		return nil, apierror.NewLimitExceeded("feature_groups", count, limits.MaxFeatureGroups, "groups")
	}
	for i, group := range addition.GetFeatureGroups() {
		if err := extendGroup(result, group); err != nil {
			return nil, err.WithFieldPrefix(fmt.Sprintf("feature_groups[%d].", i))
		}
	}
	if count := len(result.FeatureGroups); count > limits.MaxFeatureGroups {
		return nil, apierror.NewLimitExceeded("feature_groups", count, limits.MaxFeatureGroups, "groups")
	}
	if err := extendVectors(result, addition); err != nil {
		return nil, err
	}
	if err := extendDeclarations(result, addition); err != nil {
		return nil, err
	}
	if addition.GetKeywords() != nil && result.Keywords == nil {
		result.Keywords = &genpinv1.KeywordSchema{}
	}
	for i, restriction := range addition.GetFilterRestrictions() {
		if err := extendRestrictions(result, restriction); err != nil {
			return nil, err.WithFieldPrefix(fmt.Sprintf("filter_restrictions[%d].", i))
		}
	}
	size := result.SizeVT()
	if size == initialSize {
		return result, nil
	}
	if size > limits.MaxSchemaBytes {
		return nil, apierror.NewLimitExceeded("schema", size, limits.MaxSchemaBytes, "bytes")
	}
	result.Version++
	return result, nil
}

func extendGroup(schema *genpinv1.Schema, addition *genpinv1.FeatureGroupSchema) *apierror.Error {
	if err := CheckName("name", addition.GetName()); err != nil {
		return err
	}
	groupIndex := slices.IndexFunc(schema.FeatureGroups, func(group *genpinv1.FeatureGroupSchema) bool { return group.Name == addition.Name })
	if addition.EndGeneration != 0 {
		// A caller may return the schema that it has fetched, with its additions.
		return nil
	}
	if groupIndex < 0 {
		groupIndex = len(schema.FeatureGroups)
		schema.FeatureGroups = append(schema.FeatureGroups, &genpinv1.FeatureGroupSchema{Name: addition.Name})
	}
	group := schema.FeatureGroups[groupIndex]
	if group.EndGeneration != 0 {
		return newDroppedError("name", group.Name, group.EndGeneration)
	}
	columnByName := make(map[string]*genpinv1.Column, len(group.Columns))
	for _, column := range group.Columns {
		columnByName[column.Name] = column
	}
	for i, column := range addition.Columns {
		if column.GetEndGeneration() != 0 {
			continue
		}
		if err := CheckName(fmt.Sprintf("columns[%d].name", i), column.GetName()); err != nil {
			return err
		}
		typeField := fmt.Sprintf("columns[%d].type", i)
		if _, isKnown := genpinv1.ColumnType_name[int32(column.Type)]; !isKnown || column.Type == 0 {
			return apierror.NewInvalidField(typeField, column.Type, "expected COLUMN_TYPE_FLOAT32, _FLOAT64, _INT64, _BOOL or _STRING")
		}
		switch existing := columnByName[column.Name]; {
		case existing == nil:
			columnByName[column.Name] = &genpinv1.Column{Name: column.Name, Type: column.Type}
			group.Columns = append(group.Columns, columnByName[column.Name])
		case existing.EndGeneration != 0:
			return newDroppedError(fmt.Sprintf("columns[%d].name", i), column.Name, existing.EndGeneration)
		case existing.Type != column.Type:
			return apierror.NewInvalidField(typeField, column.Type, "column %q already has type %s", column.Name, existing.Type)
		}
	}
	if len(group.Columns) > limits.MaxColumnsPerGroup {
		return apierror.NewLimitExceeded("columns", len(group.Columns), limits.MaxColumnsPerGroup, "columns")
	}
	return nil
}
