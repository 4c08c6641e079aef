package postgres

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// conversionVersion must be raised whenever the same row and mapping give other items than before.
const conversionVersion = 4

// tableVersion is a fingerprint of everything that can change a table's items without a row change in the slot.
// Its parts are separate, so that two versions tell what kind of change lies between them.
type tableVersion struct {
	// Definition covers the mapping, the table's identity, the used columns with their types, and the unique keys.
	Definition uint64 `json:"definition"`
	// Publication covers the publication and the table's entry in it.
	Publication uint64 `json:"publication"`
	// Columns covers the catalog rows of the used columns, and Storage the root's file. A rewrite that can change
	// values alters both. SET DEFAULT or VACUUM FULL alters only one.
	Columns uint64 `json:"columns"`
	Storage uint64 `json:"storage"`
	// ColumnRows is nil in a checkpoint of format 2, whose Storage matches no table.
	ColumnRows columnRows `json:"column_rows"`
	// Names covers the catalog rows of the relations and their schemas, which a rename and its reversal alter.
	Names   uint64      `json:"names"`
	Labels  listVersion `json:"labels"`
	Members listVersion `json:"members"`
}

func (v tableVersion) isEqual(other tableVersion) bool { return reflect.DeepEqual(v, other) }

// listVersion is the fingerprint of a list that may grow at its end.
type listVersion struct {
	Count int    `json:"count"`
	Hash  uint64 `json:"hash"`
}

func hashValues(values ...any) uint64 { return xxhash.Sum64(fmt.Appendf(nil, "%#v", values)) }

func newListVersion(entries []string) listVersion {
	return listVersion{Count: len(entries), Hash: xxhash.Sum64String(strings.Join(entries, "\x00"))}
}

func (v listVersion) isPrefixOf(entries []string) bool {
	return v.Count <= len(entries) && v == newListVersion(entries[:v.Count])
}

// definitionForm selects one of the forms in which a checkpoint can have the same definition.
type definitionForm struct {
	// newConstraintOID is 0, or the lowest OID of a constraint that ADD ... USING INDEX may have put on its index since.
	newConstraintOID uint32
	// hasVectorVersions is set in the form of earlier releases.
	hasVectorVersions bool
}

func (t *sourceTable) hashDefinition(form definitionForm) uint64 {
	definition := []any{conversionVersion, t.FormatDefinition(), t.root.oid}
	if reservations := t.FormatReservations(); reservations != "" {
		definition = append(definition, reservations)
	}
	for _, attribute := range t.attributes {
		if attribute.isUsed {
			definition = append(definition, attribute.number, attribute.name, attribute.typeOID)
		}
	}
	for _, used := range t.types {
		definition = append(definition, used.oid, used.format)
	}
	for _, use := range t.binding.ListColumnUses() {
		definition = append(definition, t.findUniqueKeyBefore(use.UniqueColumns, form.newConstraintOID))
		switch {
		case use.VectorColumn == "" || !t.assumesDocument(use.VectorColumn):
		case form.hasVectorVersions:
			definition = append(definition, t.attributes[t.findColumn(use.VectorColumn)].rowVersion)
		default:
			// A NULL in the slot shows that the column has allowed it for a time.
			definition = append(definition, "NOT NULL")
		}
	}
	return hashValues(definition...)
}

// hasDefinition reports whether saved is the Definition of t in some form.
func (t *sourceTable) hasDefinition(saved uint64) bool {
	newConstraintOIDs := []uint32{0}
	for _, key := range t.uniqueKeys {
		newConstraintOIDs = append(newConstraintOIDs, key.oid)
	}
	return slices.ContainsFunc(newConstraintOIDs, func(oid uint32) bool {
		return t.hashDefinition(definitionForm{oid, false}) == saved || t.hashDefinition(definitionForm{oid, true}) == saved
	})
}

func (t *sourceTable) getVersion(p *publication) tableVersion {
	var columns, names []any
	for _, attribute := range t.attributes {
		if attribute.isUsed {
			columns = append(columns, attribute.rowVersion)
		}
	}
	for _, m := range t.members {
		names = append(names, m.rowVersion, m.schemaRowVersion)
	}
	return tableVersion{
		Definition:  t.hashDefinition(definitionForm{}),
		Publication: hashValues(p.oid, p.rowVersion, t.root.publicationEntry, t.root.schemaPublicationEntry),
		Columns:     hashValues(columns...),
		Storage:     hashValues(t.root.fileNode),
		ColumnRows:  t.root.columnRows,
		Names:       hashValues(names...),
		Labels:      newListVersion(t.listLabelEntries()),
		Members:     newListVersion(t.listMemberEntries()),
	}
}

// hashDecodingDependencies covers what DDL can change between a write and its commit, because it does not lock out the
// table's writers. The slot decodes a row with the catalog at the time of the write.
func (c *catalog) hashDecodingDependencies() uint64 {
	values := []any{c.publication.oid, c.publication.rowVersion}
	for _, table := range c.tables {
		values = append(values, table.root.publicationEntry, table.root.schemaPublicationEntry, table.types, table.listLabelEntries())
	}
	return hashValues(values...)
}

func (t *sourceTable) listLabelEntries() []string {
	var entries []string
	for _, label := range t.labels {
		entries = append(entries, fmt.Sprintln(label.oid, label.rowVersion))
	}
	return entries
}

func (t *sourceTable) listMemberEntries() []string {
	var entries []string
	for _, m := range t.members {
		entries = append(entries, t.formatMemberEntry(m))
	}
	return entries
}

// listNewMembers returns the members that saved lacks, and false unless the others are exactly those of saved. The new ones
// have the highest OIDs or, if an older table was attached, the latest attachments.
func (t *sourceTable) listNewMembers(saved listVersion) (newMembers []*member, hasSavedMembers bool) {
	if saved.Count > len(t.members) {
		return nil, false
	}
	byAttachment := slices.SortedStableFunc(slices.Values(t.members), func(x, y *member) int { return cmp.Compare(y.attachmentAge, x.attachmentAge) })
	for _, ordered := range [][]*member{t.members, byAttachment} {
		var entries []string
		for _, m := range slices.SortedFunc(slices.Values(ordered[:saved.Count]), func(x, y *member) int { return cmp.Compare(x.oid, y.oid) }) {
			entries = append(entries, t.formatMemberEntry(m))
		}
		if newListVersion(entries) == saved {
			return ordered[saved.Count:], true
		}
	}
	return nil, false
}

// formatMemberEntry returns what must stay the same for the slot to have every change of the rows of m.
func (t *sourceTable) formatMemberEntry(m *member) string {
	// Only the root's entries in the publication apply.
	var tableEntry, schemaEntry uint32
	if m == t.root {
		tableEntry = m.publicationEntry
		schemaEntry = m.schemaPublicationEntry
	}
	values := []any{m.oid, m.parentRowVersion, tableEntry, schemaEntry}
	for _, attribute := range t.attributes {
		if attribute.isUsed && attribute.generation != "" {
			values = append(values, m.generationExpressions[attribute.name])
		}
	}
	// Only a table that the publication lists by name cannot have been unlogged, or in another schema, for a while. The
	// file of a partition also shows its TRUNCATE, which the slot does not send.
	if tableEntry == 0 {
		values = append(values, m.fileNode)
		if schemaEntry != 0 {
			values = append(values, m.typeRowVersion)
		}
	}
	return fmt.Sprintln(values...)
}

// findCopyCause returns why the slot cannot lead from the items at version saved to those of t, or "".
func (t *sourceTable) findCopyCause(saved, current tableVersion) string {
	switch {
	case saved.Definition != current.Definition && !t.hasDefinition(saved.Definition):
		return "the table was replaced, or its mapping, mapped columns or unique key changed"
	case saved.Publication != current.Publication:
		return "the publication changed"
	case t.isPublishedViaRoot && saved.Names != current.Names &&
		!current.ColumnRows.hasUnchangedColumn(saved.ColumnRows):
		// ATTACH PARTITION updates the catalog rows of the table and of all its columns.
		return "the table may have been a partition, whose rows the slot sends under another table's name"
	case saved.Columns != current.Columns && saved.Storage != current.Storage:
		return "a mapped column was altered, and the table was rewritten"
	case !saved.Labels.isPrefixOf(t.listLabelEntries()):
		return "a value of an enum was renamed"
	}
	if _, hasSavedMembers := t.listNewMembers(saved.Members); !hasSavedMembers {
		return "a partition was attached or detached, or the table or a partition was truncated or rewritten"
	}
	return ""
}
