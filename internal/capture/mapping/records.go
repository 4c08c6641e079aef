package mapping

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/schema"
)

// BindRecords is Bind for a source without a catalog, such as a topic or a file, whose records each have their own
// fields and types. columns has those that were seen so far, and becomes the binding's. The binding differs in this:
//   - A feature that is in clusterSchema keeps its type. Any other is left out while its column is Untyped, and so
//     is a dropped one of "columns: all".
//   - SetKind gives a column the kind of the current row's value.
//   - AppendEvents also puts the items that an update leaves unchanged, which removes their marks. Its digest is 0.
func BindRecords(
	table *Table, columns []Column, clusterSchema *schema.Index, onInvalid func(outcome string, cause error),
) (*Binding, error) {
	b := &Binding{Table: table, onInvalid: onInvalid, columns: columns, recordSchema: clusterSchema}
	return b.bindItems()
}

// Rebind returns a binding of the same table that is ready for AppendEvents, and has the key reservations of b, a result of
// BindRecords. clusterSchema must have each feature that columns give.
func (b *Binding) Rebind(columns []Column, clusterSchema *schema.Index) (*Binding, error) {
	rebound, err := BindRecords(b.Table, columns, clusterSchema, b.onInvalid)
	if err != nil {
		return nil, err
	}
	rebound.setSchemaIndex(clusterSchema)
	for index, item := range rebound.items {
		// The key spaces of records do not depend on their columns.
		item.reservations = b.items[index].reservations
	}
	return rebound, nil
}

func (b *Binding) isForRecords() bool { return b.recordSchema != nil }

// resolveFeatureType returns false if the type of the feature is not known yet.
func (b *Binding) resolveFeatureType(item *boundItem, bound *field) bool {
	if bound.isTypeDeclared {
		return true
	}
	column := b.columns[bound.columnIndex]
	bound.isTypeDeclared = column.IsSchemaless
	group := b.recordSchema.GetGroup(item.name)
	if index := findFeatureColumn(group, bound.name); index >= 0 {
		bound.featureType = group.Columns[index].Type
		return !item.selection.isAll || group.Columns[index].EndGeneration == 0
	}
	return column.Type.Kind != Untyped
}

// SetKind sets the kind of the column at columnIndex for the following rows. It needs a binding of BindRecords.
func (b *Binding) SetKind(columnIndex int, kind Kind) { b.columns[columnIndex].Type.Kind = kind }

// NamedColumns are the columns that a table's mappings name.
type NamedColumns struct {
	// All has each name once. IDs and Vectors are subsets.
	All, IDs, Vectors []string
	// SelectsAll is true if a mapping also uses every other column.
	SelectsAll bool
}

// ListNamedColumns returns the columns that t names.
func (t *Table) ListNamedColumns() NamedColumns {
	var named NamedColumns
	for _, item := range t.items {
		for _, id := range item.templates {
			named.IDs = append(named.IDs, id.columns...)
		}
		named.Vectors = append(named.Vectors, item.document.Vector)
		named.All = slices.Concat(named.All, item.selection.names, item.document.Properties.names,
			[]string{item.document.Text}, slices.Collect(maps.Keys(item.rename)), slices.Collect(maps.Keys(item.types)))
		named.SelectsAll = named.SelectsAll || item.selection.isAll || item.document.Properties.isAll
	}
	listDistinct := func(names []string) []string {
		names = slices.Compact(slices.Sorted(slices.Values(names)))
		return slices.DeleteFunc(names, func(name string) bool { return name == "" })
	}
	named.All = listDistinct(slices.Concat(named.All, named.IDs, named.Vectors, t.KeyColumns))
	named.IDs = listDistinct(named.IDs)
	named.Vectors = listDistinct(named.Vectors)
	return named
}

// AppendDeletes appends a delete of each item whose ids keyRow gives. Its other values are Unavailable.
func (b *Binding) AppendDeletes(events []*genpinv1.Event, keyRow []Value) []*genpinv1.Event {
	for _, item := range b.items {
		if key, err := b.getKey(item, keyRow); err == nil && b.canBeSaved(key) {
			events = append(events, item.newDelete(key))
		}
	}
	return events
}

// NamesEachItem reports whether keyRow, which may be nil, gives the ids of each item.
func (b *Binding) NamesEachItem(keyRow []Value) bool {
	return !slices.ContainsFunc(b.items, func(item *boundItem) bool {
		key, err := b.getKey(item, keyRow)
		return err != nil || !key.exists
	})
}

// HasUnusableID reports whether values give an id that cannot be saved.
func (b *Binding) HasUnusableID(values []Value) bool {
	return slices.ContainsFunc(b.items, func(item *boundItem) bool {
		key, err := b.getKey(item, values)
		return err == nil && key.invalidErr != nil
	})
}

// NewMark returns a mark for the record that origin names. key is what GetEventKey gives for one of the table's events.
func (t *Table) NewMark(key Key, origin string, cause error) *genpinv1.Event {
	for index := range t.items {
		// Such a key lacks a node's type.
		item := &t.items[index]
		hasPrefix := strings.HasPrefix(key.ids[0], item.templates[0].literals[0])
		if key.kind == nodeKind && item.kind == nodeKind && (key.name == "" || hasPrefix) {
			key.name = item.name
		}
	}
	item := boundItem{itemMapping: &itemMapping{kind: key.kind, name: key.name}}
	return item.newMark(itemKey{ids: key.ids}, origin, &invalidValueError{column: "*", cause: cause})
}

// AppendMarks applies the table's on_invalid to a whole record, which origin names. keyRow has what is known of its
// columns, or is nil. Each item whose ids it gives is marked. One mark under a surrogate id stands for any others.
func (b *Binding) AppendMarks(
	events []*genpinv1.Event, keyRow []Value, origin string, cause error,
) ([]*genpinv1.Event, error) {
	switch b.Table.OnInvalid {
	case policyStop:
		return nil, b.Table.Errorf("%s: %w; remove \"on_invalid: stop\" from the table to mark it and continue",
			origin, cause)
	case policyOmit:
		b.onInvalid(OutcomeOmitted, b.Table.Errorf("%s: %w", origin, cause))
		return events, nil
	}
	b.onInvalid(OutcomeMarked, b.Table.Errorf("%s: %w", origin, cause))
	invalid := &invalidValueError{column: "*", cause: cause}
	var unidentified *boundItem
	for _, item := range b.items {
		if key, err := b.getKey(item, keyRow); err == nil && key.exists {
			events = append(events, item.newMark(key, origin, invalid))
		} else if unidentified == nil {
			unidentified = item
		}
	}
	if unidentified == nil {
		return events, nil
	}
	digest := sha256.Sum256([]byte(origin))
	id := fmt.Sprintf("%s%x", b.getKeySpace(unidentified).formatSurrogatePrefix(), digest[:len(digest)/2])
	var key itemKey
	for position := range unidentified.templates {
		key.ids[position] = id
	}
	return append(events, unidentified.newMark(key, origin, invalid)), nil
}
