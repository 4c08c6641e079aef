package mapping

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// ReserveKeys makes sure that no two mappings of bindings give the same key. A key that fits several templates is
// valid only for the one with the longest prefix, and then the longest pattern. An id that is invalid for a node or a
// document is also invalid in every reference with the same template, which would otherwise refer to the other
// mapping's item.
func ReserveKeys(bindings []*Binding) error {
	var spaces []KeySpace
	var items []*boundItem
	for _, binding := range bindings {
		spaces = append(spaces, binding.ListKeySpaces()...)
		items = append(items, binding.items...)
	}
	for index, own := range spaces {
		var reserved []KeySpace
		for _, other := range spaces {
			if own.CanOverlap(other) && other.hasPriorityOver(own) {
				if other.Kind == nodeKind {
					other.Name = "" // Nodes of different types share their ids.
				}
				if other.Kind == uniqueKeyKind {
					other.Patterns[1] = "" // A value has one entity.
				}
				reserved = append(reserved, other)
			}
		}
		if len(reserved) == 0 {
			continue
		}
		matcher, err := NewKeyMatcher(reserved)
		if err != nil {
			return err
		}
		items[index].reservedKeys = matcher
		for _, item := range items {
			for position := range item.templates {
				if item.refersToNode(position, items[index].itemMapping) {
					item.reservedNodes[position] = matcher
				}
			}
			if item.refersToDocument(items[index].itemMapping) {
				item.reservedDocuments = matcher
			}
		}
	}
	return nil
}

// ReserveFileKeys is ReserveKeys for b and the other tables of its file, whose placeholders may have any text.
func (b *Binding) ReserveFileKeys() error {
	bindings := []*Binding{b}
	for _, table := range b.Table.file.Tables {
		if table != b.Table {
			bindings = append(bindings, table.bindTemplates())
		}
	}
	return ReserveKeys(bindings)
}

// ListKeySpaces returns the key space of each mapping, for a source whose placeholders may have any text.
func (t *Table) ListKeySpaces() []KeySpace { return t.bindTemplates().ListKeySpaces() }

// bindTemplates returns a binding that has only the ids. All are filled from one column without a type.
func (t *Table) bindTemplates() *Binding {
	b := &Binding{Table: t, columns: []Column{{IsSchemaless: true}}}
	for index := range t.items {
		item := &boundItem{itemMapping: &t.items[index]}
		for _, id := range item.templates {
			item.idIndexes = append(item.idIndexes, make([]int, len(id.columns)))
		}
		b.items = append(b.items, item)
	}
	return b
}

// isEntityID reports whether the template at position gives an entity's id, and not a document's id or a key's value.
func (m *itemMapping) isEntityID(position int) bool {
	return position == 1 || m.kind == featureKind || m.kind == nodeKind || m.kind == edgeKind
}

// refersToNode reports whether the template at position gives the ids of other, a node mapping.
func (m *itemMapping) refersToNode(position int, other *itemMapping) bool {
	return other.kind == nodeKind && m.kind != nodeKind && m.isEntityID(position) &&
		m.templates[position].getShape() == other.templates[0].getShape()
}

// refersToDocument reports whether m gives named vectors of other, a document mapping.
func (m *itemMapping) refersToDocument(other *itemMapping) bool {
	hasSameShape := func(x, y template) bool { return x.getShape() == y.getShape() }
	return m.kind == vectorKind && other.kind == documentKind && slices.EqualFunc(m.templates, other.templates, hasSameShape)
}

// listReservingMappings returns the file's mappings that may reserve ids to which t refers, apart from those of edges.
func (t *Table) listReservingMappings() (reserving []*itemMapping) {
	var all []*itemMapping
	for _, table := range t.file.Tables {
		for index := range table.items {
			all = append(all, &table.items[index])
		}
	}
	for _, target := range all {
		refersToTarget := func(m itemMapping) bool {
			return m.kind != edgeKind && (m.refersToDocument(target) || m.refersToNode(len(m.templates)-1, target))
		}
		if !slices.ContainsFunc(t.items, refersToTarget) {
			continue
		}
		for _, other := range all {
			if other != target && other.kind == target.kind && strings.HasPrefix(other.getPrefix(), target.getPrefix()) {
				reserving = append(reserving, other)
			}
		}
	}
	return reserving
}

func (m *itemMapping) getPrefix() string { return m.templates[0].literals[0] }

// FormatReservations describes the mappings on which the validity of t's references depends, or is empty if there is
// none. FormatDefinition has those for edges.
func (t *Table) FormatReservations() string {
	var keySpaces []string
	for _, other := range t.listReservingMappings() {
		keySpaces = append(keySpaces, other.getKeySpace())
	}
	slices.Sort(keySpaces)
	return strings.Join(keySpaces, "\n")
}

// DependsOnKeySpace is false only if the presence of space does not change which references of t ReserveKeys makes invalid.
func (t *Table) DependsOnKeySpace(space KeySpace) bool {
	fitsEdge := func(edge edgeMapping) bool {
		return hasCommonPrefix(edge.Source.literals[0], space.Prefix) || hasCommonPrefix(edge.Target.literals[0], space.Prefix)
	}
	fitsSpace := func(m *itemMapping) bool { return m.kind == space.Kind && hasCommonPrefix(m.getPrefix(), space.Prefix) }
	return space.Kind == nodeKind && len(t.overlappingNodeShapes) > 0 && slices.ContainsFunc(t.Edges, fitsEdge) ||
		slices.ContainsFunc(t.listReservingMappings(), fitsSpace)
}

// checkReservation returns an error if key is in reserved, which may be nil. The error names the first column of id.
func checkReservation(reserved *KeyMatcher, key Key, id *template) error {
	if reserved == nil || !reserved.Contains(key) {
		return nil
	}
	cause := fmt.Errorf("id %q also fits the template of another mapping; give each its own prefix", key.ids[0])
	return &invalidValueError{id.columns[0], cause}
}

func (s KeySpace) hasPriorityOver(other KeySpace) bool {
	pattern := strings.Join(s.Patterns[:], " ")
	otherPattern := strings.Join(other.Patterns[:], " ")
	return cmp.Or(len(s.Prefix)-len(other.Prefix), len(pattern)-len(otherPattern), strings.Compare(pattern, otherPattern)) > 0
}
