package postgres

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/jackc/pglogrepl"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

// plan says how to get from the saved items to those of a catalog.
type plan struct {
	*catalog
	tables []*tablePlan
	// removedKeySpaces are those of the saved tables that are copied again or are no longer mapped.
	removedKeySpaces []mapping.KeySpace
	// hasChanges is true if any version differs. The states between the saved one and the catalog's are then not
	// published, because a table or column may have had another name in them.
	hasChanges bool
	// position is after every change of the catalog that the plan has.
	position pglogrepl.LSN
	// No state before minPublishedPosition is published.
	minPublishedPosition pglogrepl.LSN
	// enumWriterIDs is the result of listEnumWriters.
	enumWriterIDs []uint32
	// isResumed is true if an earlier attempt has staged rows of the copied leaves, including all before stagedCursor.
	isResumed    bool
	stagedCursor copyCursor
}

type tablePlan struct {
	*sourceTable
	// copyCause is not empty if the table's items are replaced with a copy.
	copyCause string
	// copiedLeaves are all leaves if there is a copyCause, and otherwise none.
	copiedLeaves []*member
	// hasUnidentifiedRows is true if a COPY may have read another table under the name of one of copiedLeaves.
	hasUnidentifiedRows bool
	// alteredColumns may have had other names in the slot's rows.
	alteredColumns []alteredColumn
	// emptinessProofs has an element for each new partition, by its OID.
	emptinessProofs map[uint32]emptinessProof
	// stableLabels is set for a column whose enum has new values, which may have had other names in the slot's rows.
	// It holds the texts that certainly mean the same in those rows as now.
	stableLabels map[int][]string
}

// planEvidence is what the catalog does not show.
type planEvidence struct {
	// getKnownCause returns a cause for a copy of a table, or "".
	getKnownCause      func(*sourceTable) string
	findEmptinessProof func(table *sourceTable, leaf *member) (emptinessProof, bool)
}

// newPlan compares current with saved.
func newPlan(saved manifest, current *catalog, evidence planEvidence) *plan {
	p := &plan{catalog: current}
	keptNames := map[string]bool{}
	changedKeySpaces := listChangedKeySpaces(saved, current)
	for index, table := range current.tables {
		planned := &tablePlan{sourceTable: table, copyCause: evidence.getKnownCause(table)}
		p.tables = append(p.tables, planned)
		record, isSaved := saved.tables[table.root.quotedName]
		version := current.versions[index]
		p.hasChanges = p.hasChanges || !record.Version.isEqual(version)
		if planned.copyCause == "" && !isSaved {
			planned.copyCause = "the table is newly mapped"
		}
		if planned.copyCause == "" {
			planned.copyCause = table.findCopyCause(record.Version, version)
		}
		if planned.copyCause == "" && slices.ContainsFunc(changedKeySpaces, table.DependsOnKeySpace) {
			planned.copyCause = "a node mapping or document mapping that its ids can fit has changed"
		}
		if planned.copyCause == "" {
			newMembers, _ := table.listNewMembers(record.Version.Members) // findCopyCause has checked the others.
			planned.copyCause = planned.setEmptinessProofs(newMembers, evidence)
		}
		if planned.copyCause != "" {
			continue
		}
		keptNames[table.root.quotedName] = true
		if record.Version.Columns != version.Columns {
			planned.alteredColumns = table.listAlteredColumns(record.Version.ColumnRows)
		}
		planned.stableLabels = listStableLabels(table.labels, record.Version.Labels.Count)
	}
	for name, record := range saved.tables {
		if !keptNames[name] {
			p.removedKeySpaces = append(p.removedKeySpaces, record.KeySpaces...)
		}
	}
	p.addOverlappingTables()
	for _, table := range p.tables {
		if table.copyCause != "" {
			table.copiedLeaves = listLeaves(table.members)
		}
	}
	return p
}

// setEmptinessProofs returns the cause of a copy if a leaf among newMembers has no proof, or else "".
func (t *tablePlan) setEmptinessProofs(newMembers []*member, evidence planEvidence) string {
	t.emptinessProofs = map[uint32]emptinessProof{}
	for _, leaf := range listLeaves(newMembers) {
		proof, isProved := evidence.findEmptinessProof(t.sourceTable, leaf)
		if !isProved {
			return fmt.Sprintf("the new partition %s may have rows that the slot has not sent", leaf.quotedName)
		}
		t.emptinessProofs[leaf.oid] = proof
	}
	return ""
}

// listChangedKeySpaces returns the key spaces that only one of saved and current has.
func listChangedKeySpaces(saved manifest, current *catalog) []mapping.KeySpace {
	countChanges := map[mapping.KeySpace]int{}
	for _, record := range saved.tables {
		for _, space := range record.KeySpaces {
			countChanges[space]--
		}
	}
	for _, table := range current.tables {
		for _, space := range table.binding.ListKeySpaces() {
			countChanges[space]++
		}
	}
	maps.DeleteFunc(countChanges, func(_ mapping.KeySpace, change int) bool { return change == 0 })
	return slices.Collect(maps.Keys(countChanges))
}

// listStableLabels returns tablePlan.stableLabels, given that the first savedCount labels are unchanged. No label can
// be dropped, so the name of a column's only new label cannot have belonged to another.
func listStableLabels(labels []enumLabel, savedCount int) map[int][]string {
	stable := map[int][]string{}
	for _, label := range labels[savedCount:] {
		if _, hasOtherNewLabel := stable[label.columnIndex]; hasOtherNewLabel {
			stable[label.columnIndex] = nil
		} else {
			stable[label.columnIndex] = []string{label.text}
		}
	}
	for _, label := range labels[:savedCount] {
		if texts, hasNewLabel := stable[label.columnIndex]; hasNewLabel {
			stable[label.columnIndex] = append(texts, label.text)
		}
	}
	return stable
}

// addOverlappingTables copies every table whose items could be taken for leftovers of a copied one.
func (p *plan) addOverlappingTables() {
	replaced := slices.Concat(p.removedKeySpaces, p.listCopiedKeySpaces())
	for index := 0; index < len(replaced); index++ {
		for _, table := range p.tables {
			spaces := table.binding.ListKeySpaces()
			if table.copyCause == "" && slices.ContainsFunc(spaces, replaced[index].CanOverlap) {
				table.copyCause = "its ids have the same prefix as those of a table that is copied or removed"
				p.removedKeySpaces = append(p.removedKeySpaces, spaces...)
				replaced = append(replaced, spaces...)
			}
		}
	}
}

func (p *plan) listCopiedKeySpaces() []mapping.KeySpace {
	var spaces []mapping.KeySpace
	for _, table := range p.tables {
		if table.copyCause != "" {
			spaces = append(spaces, table.binding.ListKeySpaces()...)
		}
	}
	return spaces
}

func (p *plan) listCopiedLeaves() []*member {
	var leaves []*member
	for _, table := range p.tables {
		leaves = append(leaves, table.copiedLeaves...)
	}
	return leaves
}

// listCopiedFlags reports, for each table, whether it is copied.
func (p *plan) listCopiedFlags() []bool {
	var flags []bool
	for _, table := range p.tables {
		flags = append(flags, table.copyCause != "")
	}
	return flags
}

// replacesSameItems reports whether p and other, which compare with the same saved manifest, replace the same items.
func (p *plan) replacesSameItems(other *plan) bool {
	return slices.Equal(p.listCopiedFlags(), other.listCopiedFlags()) &&
		slices.Equal(p.listCopiedKeySpaces(), other.listCopiedKeySpaces())
}

// canReplace reports whether p can continue the stream of previous: neither needs a copy, the bindings of previous
// serve for p, and the rows that previous has admitted, but that are not saved yet, are still those of their tables.
func (p *plan) canReplace(previous *plan) bool {
	for index, table := range p.tables {
		hasSameBinding := len(table.stableLabels) == 0 &&
			reflect.DeepEqual(table.listUsedColumns(), previous.tables[index].listUsedColumns())
		if !hasSameBinding || table.findCopyCause(previous.versions[index], p.versions[index]) != "" {
			return false
		}
	}
	return !p.needsCopy()
}

// isLaterThan reports whether the transaction of begin may have written with an older catalog than that of p.
func (p *plan) isLaterThan(begin *pglogrepl.BeginMessage) bool {
	return begin.FinalLSN < p.position || slices.Contains(p.enumWriterIDs, begin.Xid)
}

// checkOrigin returns why a row with origin, and so the rows up to the next origin, cannot be used, or nil. A probe of
// the catalog of p must have covered its commit, so that p is not just outdated.
func (p *plan) checkOrigin(tableIndex int, origin *rowOrigin) error {
	table := p.tables[tableIndex]
	if !slices.ContainsFunc(table.members, func(m *member) bool { return m.oid == origin.leafOID }) {
		return errors.New("the slot has rows of a partition that no longer belongs to the table")
	}
	if proof, isNew := table.emptinessProofs[origin.leafOID]; isNew && !proof.coversTransaction(origin.begin) {
		return errors.New("the slot has rows of a new partition that may have been truncated since")
	}
	for _, column := range table.alteredColumns {
		if p.isLaterThan(origin.begin) && !column.hasOwnName(origin.columnNames) {
			return fmt.Errorf("the slot has rows in which another column may have the name %q", column.name)
		}
	}
	return nil
}

func (p *plan) needsCopy() bool {
	return len(p.removedKeySpaces) > 0 || slices.Contains(p.listCopiedFlags(), true)
}

// needsSlot reports whether the changes of any table are taken from the slot.
func (p *plan) needsSlot() bool {
	return p.isResumed || slices.Contains(p.listCopiedFlags(), false)
}
