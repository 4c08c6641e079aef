package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/row"
)

// Binding is a table's mappings, resolved against one version of its columns. It is not safe for concurrent use.
type Binding struct {
	Table *Table

	onInvalid   func(outcome string, cause error)
	columns     []Column
	items       []*boundItem
	schemaIndex *schema.Index
	converter   schema.Converter
	packedRow   []byte
	// recordSchema is set by BindRecords, whose columns have the kinds of the current row.
	recordSchema *schema.Index
}

// boundItem is a mapping with the indexes of its columns.
type boundItem struct {
	*itemMapping
	idIndexes   [][]int // for each template
	fields      []field // feature columns, properties or labels
	textIndex   int     // -1 if there is none
	vectorIndex int     // -1 if there is none; a row with NULL in it has no item
	usedIndexes []int
	// cells has one cell for each of groupColumns. Those of the fields hold the last row, and the others are missing.
	groupColumns []*genpinv1.Column
	cells        []row.Cell
	reservations
}

// reservations are what ReserveKeys sets in a mapping.
type reservations struct {
	// reservedKeys is nil if no other mapping has priority for some of the item's keys.
	reservedKeys *KeyMatcher
	// reservedNodes has, for each template that refers to an entity, the reservedKeys of the node mapping with that template.
	reservedNodes [2]*KeyMatcher
	// reservedDocuments has the reservedKeys of the document mapping with the templates of a named vector.
	reservedDocuments *KeyMatcher
}

// field is a source column with its name in genpin.
type field struct {
	name        string
	columnIndex int
	featureType genpinv1.ColumnType
	cellIndex   int
	// isTypeDeclared is true if the mapping file sets featureType, and so asks for rounding to a float type.
	isTypeDeclared bool
	isTypeAdopted  bool
	// isLabel distinguishes a document's labels from its properties.
	isLabel bool
}

var vectorTypes = []Type{{Kind: Vector}, {Kind: Float32, IsArray: true}, {Kind: Float64, IsArray: true}}

// ColumnUse lists the columns of one mapping by name.
type ColumnUse struct {
	Mapping string
	// IDColumns make up the item's key. Columns holds these and all others.
	IDColumns, Columns []string
	// UniqueColumns are those of IDColumns under which the item is stored. No two rows may agree in them.
	UniqueColumns []string
	// VectorColumn is empty unless the item has a vector, without which it does not exist.
	VectorColumn string
	// StringColumns become a text or a feature of type string.
	StringColumns []string
	// NewFeatureColumns become a feature whose type neither the mapping file nor AdoptFeatureTypes has set.
	NewFeatureColumns []string
	// TypedFeatureColumns become any other feature that is no string.
	TypedFeatureColumns []string
	LabelColumns        []string
}

// Bind resolves the table's mappings. onInvalid gets OutcomeMarked or OutcomeOmitted for each invalid value.
// The caller must call SetSchema before AppendEvents.
func Bind(table *Table, columns []Column, onInvalid func(outcome string, cause error)) (*Binding, error) {
	return (&Binding{Table: table, onInvalid: onInvalid, columns: columns}).bindItems()
}

func (b *Binding) bindItems() (*Binding, error) {
	for index := range b.Table.items {
		item := &boundItem{itemMapping: &b.Table.items[index], textIndex: -1, vectorIndex: -1}
		if err := b.bindItem(item); err != nil {
			return nil, b.Table.Errorf("%s: %w", item, err)
		}
		b.items = append(b.items, item)
	}
	return b, nil
}

// useColumn returns the index of a column, and records that item depends on it.
func (b *Binding) useColumn(item *boundItem, name string) (int, error) {
	index := slices.IndexFunc(b.columns, func(column Column) bool { return column.Name == name })
	if index < 0 && b.Table.path == "" {
		return 0, fmt.Errorf("column %q does not exist", name)
	}
	if index < 0 {
		return 0, fmt.Errorf("column %q does not exist; correct or remove it in the mapping file", name)
	}
	item.usedIndexes = append(item.usedIndexes, index)
	return index, nil
}

func (b *Binding) bindItem(item *boundItem) (err error) {
	for _, id := range item.templates {
		indexes := make([]int, len(id.columns))
		for position, name := range id.columns {
			if indexes[position], err = b.useColumn(item, name); err != nil {
				return err
			}
			if err := b.columns[indexes[position]].checkIDUse(); err != nil && !b.isForRecords() {
				return err
			}
		}
		item.idIndexes = append(item.idIndexes, indexes)
	}
	if err := b.bindFields(item); err != nil {
		return err
	}
	if item.document.Text != "" {
		if item.textIndex, err = b.useColumn(item, item.document.Text); err != nil {
			return err
		}
	}
	if item.document.Vector == "" {
		return nil
	}
	if item.vectorIndex, err = b.useColumn(item, item.document.Vector); err != nil {
		return err
	}
	switch column := b.columns[item.vectorIndex]; {
	case !b.isForRecords() && !slices.Contains(vectorTypes, column.Type):
		return fmt.Errorf("column %q must have the type vector, halfvec, real[] or double precision[]", column.Name)
	case b.getDimension(item) == 0:
		return fmt.Errorf("the type of column %q has no dimension; set dimension in the mapping file", column.Name)
	}
	return nil
}

func (b *Binding) bindFields(item *boundItem) error {
	names := b.listSelectedColumns(item.selection)
	propertyNames := b.listSelectedColumns(item.document.Properties)
	if item.document.Properties.isAll {
		// A document has these two already, and they exceed the limits of its properties.
		propertyNames = slices.DeleteFunc(propertyNames, func(name string) bool {
			return name == item.document.Text || name == item.document.Vector
		})
	}
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(item.rename)), slices.Sorted(maps.Keys(item.types))) {
		if !slices.Contains(names, name) && !slices.Contains(propertyNames, name) {
			return fmt.Errorf("rename or types has column %q, which is not selected", name)
		}
	}
	for position, name := range slices.Concat(names, propertyNames) {
		if err := b.bindField(item, name, item.kind == documentKind && position < len(names)); err != nil {
			return err
		}
	}
	return nil
}

func (b *Binding) listSelectedColumns(selection columnSelection) (names []string) {
	if !selection.isAll {
		return selection.names
	}
	for _, column := range b.columns {
		names = append(names, column.Name)
	}
	return names
}

func (b *Binding) bindField(item *boundItem, columnName string, isLabel bool) error {
	index, err := b.useColumn(item, columnName)
	if err != nil {
		return err
	}
	bound := field{name: cmp.Or(item.rename[columnName], columnName), columnIndex: index, isLabel: isLabel}
	bound.featureType = cmp.Or(columnTypeByName[item.types[columnName]], b.columns[index].Type.getFeatureType())
	bound.isTypeDeclared = item.types[columnName] != ""
	if b.isForRecords() && item.kind == featureKind && !b.resolveFeatureType(item, &bound) {
		return nil
	}
	hasSameName := func(other field) bool { return other.name == bound.name && !other.isLabel }
	switch {
	case isLabel:
		err = cmp.Or(checkLabelName(bound.name), b.columns[index].checkLabelUse())
	case slices.ContainsFunc(item.fields, hasSameName):
		err = fmt.Errorf("two columns have the name %q", bound.name)
	case item.kind == documentKind:
		err = checkName("property", bound.name)
	}
	item.fields = append(item.fields, bound)
	return err
}

func checkLabelName(name string) error {
	if strings.Contains(name, "=") {
		return fmt.Errorf("label %q must not contain \"=\"; rename it", name)
	}
	return checkName("label", name)
}

func checkName(use, name string) error {
	if err := schema.CheckName(use, name); err != nil {
		return err
	}
	return nil
}

func (b *Binding) getDimension(item *boundItem) uint32 {
	if column := b.columns[item.vectorIndex]; item.document.Dimension == 0 && column.Type.Kind == Vector {
		return uint32(max(column.TypeModifier, 0))
	}
	return item.document.Dimension
}

// ListColumnUses returns the columns that each mapping reads.
func (b *Binding) ListColumnUses() []ColumnUse {
	listNames := func(indexes []int) (names []string) {
		for _, index := range indexes {
			names = append(names, b.columns[index].Name)
		}
		return names
	}
	var uses []ColumnUse
	for _, item := range b.items {
		use := ColumnUse{Mapping: item.String(), IDColumns: listNames(slices.Concat(item.idIndexes...)), Columns: listNames(item.usedIndexes)}
		use.UniqueColumns = listNames(slices.Concat(item.idIndexes[:item.countStoredTemplates()]...))
		use.VectorColumn = item.document.Vector
		if item.textIndex >= 0 {
			use.StringColumns = listNames([]int{item.textIndex})
		}
		for _, bound := range item.fields {
			name := b.columns[bound.columnIndex].Name
			switch {
			case bound.isLabel:
				use.LabelColumns = append(use.LabelColumns, name)
			case item.kind != featureKind:
			case !bound.isTypeDeclared && !bound.isTypeAdopted:
				use.NewFeatureColumns = append(use.NewFeatureColumns, name)
			case bound.featureType != genpinv1.ColumnType_COLUMN_TYPE_STRING:
				use.TypedFeatureColumns = append(use.TypedFeatureColumns, name)
			}
			if item.kind == featureKind && bound.featureType == genpinv1.ColumnType_COLUMN_TYPE_STRING {
				use.StringColumns = append(use.StringColumns, name)
			}
		}
		uses = append(uses, use)
	}
	return uses
}

// AdoptFeatureTypes converts each column without a declared type to the type that its feature has in current, if that
// exists. It is for a source whose types are inferred from its values. An integer is still never rounded.
// A new feature is left out while its column is Untyped.
func (b *Binding) AdoptFeatureTypes(current *genpinv1.Schema) {
	schemaIndex := schema.NewIndex(current)
	for _, item := range b.items {
		group := schemaIndex.GetGroup(item.name)
		for position := 0; item.kind == featureKind && position < len(item.fields); position++ {
			bound := &item.fields[position]
			if index := findFeatureColumn(group, bound.name); index >= 0 && !bound.isTypeDeclared {
				bound.featureType = group.Columns[index].Type
				bound.isTypeAdopted = true
			}
		}
		item.fields = slices.DeleteFunc(item.fields, func(bound field) bool {
			return item.kind == featureKind && !bound.isTypeDeclared && !bound.isTypeAdopted && b.columns[bound.columnIndex].Type.Kind == Untyped
		})
	}
}

// SetKinds gives each column the kind of the next row's value. It is for a source whose types are inferred from its values.
func (b *Binding) SetKinds(kinds []Kind) {
	for index, kind := range kinds {
		b.columns[index].Type.Kind = kind
	}
}

// ExtendSchema returns current with the groups, columns and document settings that the mappings need.
func (b *Binding) ExtendSchema(current *genpinv1.Schema) (*genpinv1.Schema, error) {
	for _, item := range b.items {
		addition := &genpinv1.Schema{}
		var err error
		metric := metricByName[item.document.Metric]
		switch {
		case item.kind == featureKind:
			addition.FeatureGroups = []*genpinv1.FeatureGroupSchema{{Name: item.name}}
			addition.FeatureGroups[0].Columns, err = b.listFeatureColumns(item, schema.NewIndex(current).GetGroup(item.name))
		case item.kind == uniqueKeyKind:
			addition.UniqueKeys = []*genpinv1.UniqueKeySchema{{Name: item.name}}
		case item.isReversible:
			addition.ReversibleEdgeTypes = []*genpinv1.ReversibleEdgeType{{Name: item.name}}
		case item.kind == vectorKind:
			addition.Vectors = []*genpinv1.VectorSchema{{Name: item.name, Dimension: b.getDimension(item), Metric: metric}}
		case item.vectorIndex >= 0:
			addition.Documents = &genpinv1.DocumentSchema{Dimension: b.getDimension(item), Metric: metric}
		}
		if err == nil {
			current, err = schema.Extend(current, addition)
		}
		if err != nil && item.vectorIndex >= 0 {
			err = fmt.Errorf("column %q: %w; a vector keeps its dimension and metric, so map a change under vectors, with a new name", item.document.Vector, err)
		}
		if err != nil {
			return nil, b.Table.Errorf("%s: %w", item, err)
		}
	}
	return current, nil
}

// listFeatureColumns returns the columns that item writes. group is the existing group, or nil.
func (b *Binding) listFeatureColumns(item *boundItem, group *schema.Group) ([]*genpinv1.Column, error) {
	formatType := func(columnType genpinv1.ColumnType) string {
		return strings.ToLower(strings.TrimPrefix(columnType.String(), "COLUMN_TYPE_"))
	}
	var columns []*genpinv1.Column
	var err error
	for _, bound := range item.fields {
		if index := findFeatureColumn(group, bound.name); index >= 0 && group.Columns[index].Type != bound.featureType {
			err = errors.Join(err, fmt.Errorf("column %[1]q is %[2]s, but its feature is %[3]s; set \"types: {%[1]s: %[3]s}\" to convert it, "+
				"or \"rename: {%[1]s: NEW_NAME}\" to start a new feature",
				b.columns[bound.columnIndex].Name, formatType(bound.featureType), formatType(group.Columns[index].Type)))
		}
		columns = append(columns, &genpinv1.Column{Name: bound.name, Type: bound.featureType})
	}
	return columns, err
}

func findFeatureColumn(group *schema.Group, name string) int {
	if group == nil {
		return -1
	}
	return slices.IndexFunc(group.Columns, func(column *genpinv1.Column) bool { return column.Name == name })
}

// SetSchema sets the cluster's schema, which must include the result of ExtendSchema.
func (b *Binding) SetSchema(clusterSchema *genpinv1.Schema) {
	b.setSchemaIndex(schema.NewIndex(clusterSchema))
}

func (b *Binding) setSchemaIndex(clusterSchema *schema.Index) {
	b.schemaIndex = clusterSchema
	for _, item := range b.items {
		if item.kind != featureKind {
			continue
		}
		group := b.schemaIndex.GetGroup(item.name)
		item.groupColumns = group.Columns
		item.cells = make([]row.Cell, len(group.Columns))
		for index := range item.fields {
			item.fields[index].cellIndex = findFeatureColumn(group, item.fields[index].name)
		}
	}
}
