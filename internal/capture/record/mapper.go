package record

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

// Mapper converts objects to rows for one goroutine.
type Mapper struct {
	catalog *Catalog
	// Tables has an element for each table of the mapping file.
	Tables []*Table
	// additionCount counts the additions of columns. Each can give another table's feature group a column too.
	additionCount int
	// deferredAdditions is set during PrepareTogether. Its keys are indexes of tables.
	deferredAdditions map[int][]mapping.Column
}

// Table converts the objects of one table.
type Table struct {
	// Binding takes the rows. Prepare replaces it.
	Binding *mapping.Binding
	Named   mapping.NamedColumns

	mapper      *Mapper
	index       int
	columns     []mapping.Column
	indexByName map[string]int
	// layout has what was looked up for the fields of the last object with layoutSchema, by their positions.
	layout       []fieldLayout
	layoutSchema *Schema
	hasSeenRow   bool
	// additionCount is the mapper's as of Binding.
	additionCount int
	// fieldNames is the last result of ListFieldNames.
	fieldNames []string
}

type fieldLayout struct {
	name []byte
	// columnIndex is negative if the table has no such column.
	columnIndex int
	schema      *Schema
}

// NewMapper returns a mapper for the catalog's tables.
func (c *Catalog) NewMapper() (*Mapper, error) {
	m := &Mapper{catalog: c}
	for index, table := range c.file.Tables {
		m.Tables = append(m.Tables, &Table{Named: table.ListNamedColumns(), mapper: m, index: index})
		if err := m.Tables[index].bindColumns(); err != nil {
			return nil, err
		}
	}
	return m, nil
}

func (t *Table) bindColumns() error {
	binding, columns, err := t.mapper.catalog.bindTable(t.index)
	if err != nil {
		return err
	}
	t.Binding, t.columns, t.indexByName, t.layout = binding, columns, indexColumns(columns), nil
	t.additionCount = t.mapper.additionCount
	return nil
}

// getLayout returns an element for each field of object.
func (t *Table) getLayout(object Object) []fieldLayout {
	if object.Schema != t.layoutSchema {
		t.layout = t.layout[:0]
		t.layoutSchema = object.Schema
	}
	for position, field := range object.Fields {
		if position < len(t.layout) && bytes.Equal(t.layout[position].name, field.Name) {
			continue
		}
		if position == len(t.layout) {
			t.layout = append(t.layout, fieldLayout{})
		}
		layout := &t.layout[position]
		layout.name = append(layout.name[:0], field.Name...)
		layout.schema = object.Schema.GetField(string(field.Name))
		var isKnown bool
		if layout.columnIndex, isKnown = t.indexByName[string(field.Name)]; !isKnown {
			layout.columnIndex = -1
		}
	}
	return t.layout[:len(object.Fields)]
}

// Prepare extends the table, and the cluster's schema, for the fields of a row, which are those of object and of an
// optional key. Rows from before the call are then too short.
func (t *Table) Prepare(ctx context.Context, object, key Object) error {
	if !t.hasSeenRow {
		t.hasSeenRow = true
		t.mapper.catalog.firstRows[t.index].Do(func() { t.reportMissingColumns(object) })
	}
	if t.additionCount != t.mapper.additionCount {
		if err := t.bindColumns(); err != nil {
			return err
		}
	}
	var additions []mapping.Column
	addColumn := func(columnIndex int, field Field, schema *Schema) {
		kind := getKind(field.Value, schema)
		if isNew := columnIndex < 0; isNew || kind != mapping.Untyped {
			column := mapping.Column{Name: string(field.Name), Type: mapping.Type{Kind: kind}, IsSchemaless: schema == nil}
			additions = append(additions, column)
		}
	}
	for position, layout := range t.getLayout(object) {
		if t.lacksType(layout.columnIndex) {
			addColumn(layout.columnIndex, object.Fields[position], layout.schema)
		}
	}
	for _, field := range key.Fields {
		if index := t.FindColumn(string(field.Name)); t.lacksType(index) {
			addColumn(index, field, key.Schema.GetField(string(field.Name)))
		}
	}
	if len(additions) == 0 {
		return nil
	}
	if t.mapper.deferredAdditions != nil {
		t.mapper.deferredAdditions[t.index] = additions
		return errDeferred
	}
	if err := t.mapper.catalog.addColumns(ctx, map[int][]mapping.Column{t.index: additions}); err != nil {
		return err
	}
	t.mapper.additionCount++
	return t.bindColumns()
}

var errDeferred = errors.New("the row's columns are not added yet")

// PrepareTogether calls convertRows, in which Prepare fails for a row with new columns, and then adds the columns of all
// those tables with one extension of the cluster's schema. Each extension takes a generation.
func (m *Mapper) PrepareTogether(ctx context.Context, convertRows func()) error {
	m.deferredAdditions = map[int][]mapping.Column{}
	defer func() { m.deferredAdditions = nil }()
	if convertRows(); len(m.deferredAdditions) == 0 {
		return nil
	}
	return m.catalog.addColumns(ctx, m.deferredAdditions)
}

// lacksType reports whether the mappings use a field and its column, which may be -1, has no type yet.
func (t *Table) lacksType(columnIndex int) bool {
	if columnIndex < 0 {
		return t.Named.SelectsAll
	}
	return t.columns[columnIndex].Type.Kind == mapping.Untyped
}

func (t *Table) reportMissingColumns(object Object) {
	missing := slices.DeleteFunc(slices.Clone(t.Named.All), func(name string) bool {
		hasName := func(field Field) bool { return string(field.Name) == name }
		return slices.ContainsFunc(object.Fields, hasName) || slices.Contains(t.Binding.Table.KeyColumns, name)
	})
	if len(missing) > 0 {
		t.mapper.catalog.reporter.OnMissingColumns(t.Binding.Table, missing)
	}
}

// ListFieldNames returns the names of the fields of object. Consecutive objects with the same ones share the result.
func (t *Table) ListFieldNames(object Object) []string {
	if !slices.EqualFunc(t.fieldNames, object.Fields, func(name string, field Field) bool { return name == string(field.Name) }) {
		t.fieldNames = make([]string, len(object.Fields))
		for index, field := range object.Fields {
			t.fieldNames[index] = string(field.Name)
		}
	}
	return t.fieldNames
}

// LacksEveryColumn reports whether object has only unmapped fields, although the mapping needs more than a record's key.
func (t *Table) LacksEveryColumn(object Object) bool {
	if t.Named.SelectsAll || len(object.Fields) == 0 || len(t.Named.All) == len(t.Binding.Table.KeyColumns) {
		return false
	}
	return !slices.ContainsFunc(t.getLayout(object), func(layout fieldLayout) bool { return layout.columnIndex >= 0 })
}

// FindColumn returns the index of the column with name, or -1.
func (t *Table) FindColumn(name string) int {
	if index, isKnown := t.indexByName[name]; isKnown {
		return index
	}
	return -1
}

// NewRow returns a row whose values are Unavailable. It reuses the memory of previous.
func (t *Table) NewRow(previous []mapping.Value) []mapping.Value {
	row := slices.Grow(previous[:0], len(t.columns))[:len(t.columns)]
	for index := range row {
		row[index] = mapping.Value{State: mapping.Unavailable}
	}
	return row
}

var repeatedFieldCause = []byte("the record has the field twice")

// ReadRow sets the values of row that object has, which must be Unavailable, and gives the binding their kinds. The
// values refer to the bytes of object.
func (t *Table) ReadRow(row []mapping.Value, object Object) {
	for position, layout := range t.getLayout(object) {
		switch {
		case layout.columnIndex < 0:
		case row[layout.columnIndex].State != mapping.Unavailable:
			row[layout.columnIndex] = mapping.Value{State: mapping.Invalid, Text: repeatedFieldCause}
		default:
			row[layout.columnIndex] = t.readValue(layout.columnIndex, object.Fields[position].Value, layout.schema)
		}
	}
}

// ReadKey is ReadRow for the fields of a record's key. It replaces only values that are Unavailable or NULL.
func (t *Table) ReadKey(row []mapping.Value, key Object) {
	for _, field := range key.Fields {
		index, isKnown := t.indexByName[string(field.Name)]
		if isKnown && (row[index].State == mapping.Unavailable || row[index].State == mapping.Null) {
			row[index] = t.readValue(index, field.Value, key.Schema.GetField(string(field.Name)))
		}
	}
}

func (t *Table) readValue(columnIndex int, encoded []byte, schema *Schema) mapping.Value {
	if isNull(encoded) {
		return mapping.Value{State: mapping.Null}
	}
	t.Binding.SetKind(columnIndex, getKind(encoded, schema))
	text, err := convertValue(encoded, schema)
	if err != nil {
		return mapping.Value{State: mapping.Invalid, Text: []byte(err.Error())}
	}
	return mapping.Value{State: mapping.Present, Text: text}
}

// CompleteRow makes the Unavailable values of row NULL. It returns an InvalidError if that leaves the row without any
// item, because it lacks every column of the ids.
func (t *Table) CompleteRow(row []mapping.Value) error {
	isPresent := func(name string) bool { return row[t.indexByName[name]].State != mapping.Unavailable }
	if !slices.ContainsFunc(t.Named.IDs, isPresent) {
		return NewInvalidError("the record has none of the fields %q, which give the ids", t.Named.IDs)
	}
	for index := range row {
		if row[index].State == mapping.Unavailable {
			row[index].State = mapping.Null
		}
	}
	return nil
}
