package kafka

import (
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/bilmora/genpin/internal/capture/record"
)

// recordChecks describes DDL between two catalogs that is harmless unless the records of that interval show otherwise.
type recordChecks struct {
	// MayHaveLostInserts says that a partition which was empty in the first catalog has lost any rows that it got since.
	MayHaveLostInserts bool `json:"inserts,omitzero"`
	// The following fields say that a catalog row was updated for a harmless reason, which can hide undone DDL.
	MayHaveHadOtherName        bool `json:"name,omitzero"`
	MayHaveHadOtherSchema      bool `json:"schema,omitzero"`
	MayHaveHadOtherIdentity    bool `json:"identity,omitzero"`
	MayHaveHadOtherLabels      bool `json:"labels,omitzero"`
	MayHaveHadOtherColumnNames bool `json:"column_names,omitzero"`
	// HasOtherColumnNames says that a column was renamed or dropped, so that earlier rows need not fit the last catalog.
	HasOtherColumnNames bool `json:"renamed,omitzero"`
	// FirstNewColumn is the number of the first of several added columns, or 0.
	FirstNewColumn int `json:"first_new_column,omitzero"`
}

// checkEnd fails if the transaction of end has written a table that may be a mapped one under another name.
func (s *transactionSequencer) checkEnd(end *change) error {
	state := &s.positions.Catalog
	if len(state.ChecksByTopic[0])+len(state.ChecksByTopic[1]) == 0 {
		return nil
	}
	for _, name := range end.unmappedTables {
		if state.last.relationByName[name] != nil {
			continue
		}
		for index, t := range s.tables {
			_, tableName, _ := strings.Cut(state.last.tables[index].members[0].name, ".")
			for _, checksByTopic := range state.ChecksByTopic {
				checks := checksByTopic[t.name]
				if checks.MayHaveHadOtherName || checks.MayHaveHadOtherSchema && strings.HasSuffix(name, "."+tableName) {
					return fmt.Errorf("the table of topic %s may have had the name %s for a time, so changes may be lost; finish that change%s",
						t.name, name, snapshotRemedy)
				}
			}
		}
	}
	return nil
}

// checkChange fails if row, a change of the table at tableIndex, shows that DDL has made its items differ from the table.
func (s *transactionSequencer) checkChange(tableIndex int, row *change) error {
	state := &s.positions.Catalog
	if state.last == nil {
		return nil
	}
	topicName := s.tables[tableIndex].name
	var err error
	if row.isKeyOnly && !s.hasFullIdentity(tableIndex) {
		err = newDDLError("has, or may have had, no REPLICA IDENTITY FULL, so its delete lacks a column that is in an id")
	}
	last, earlier := state.ChecksByTopic[0][topicName], state.ChecksByTopic[1][topicName]
	for _, checks := range [...]recordChecks{last, earlier} {
		if checks.HasOtherColumnNames = last.HasOtherColumnNames || earlier.HasOtherColumnNames; err == nil && checks != (recordChecks{}) {
			err = checks.checkRow(state.last, tableIndex, row)
		}
	}
	if err != nil {
		return fmt.Errorf("the table of topic %s %w%s", topicName, err, snapshotRemedy)
	}
	return nil
}

// hasFullIdentity reports whether the verified changes of the table at tableIndex are known to have the whole previous row.
func (s *transactionSequencer) hasFullIdentity(tableIndex int) bool {
	state, name := &s.positions.Catalog, s.tables[tableIndex].name
	lacksFullIdentity := func(r *relation) bool { return r.kind != partitionedKind && r.identity != "f" }
	return state.last != nil && !slices.ContainsFunc(state.last.tables[tableIndex].members, lacksFullIdentity) &&
		!state.ChecksByTopic[0][name].MayHaveHadOtherIdentity && !state.ChecksByTopic[1][name].MayHaveHadOtherIdentity
}

func (c recordChecks) checkRow(catalog *sourceCatalog, tableIndex int, row *change) error {
	if c.MayHaveLostInserts && row.isInsert {
		return newDDLError("has lost a partition, or had one truncated or rewritten, that was empty but may have got this row")
	}
	if row.newRow == nil || !c.MayHaveHadOtherLabels && !c.MayHaveHadOtherColumnNames && c.FirstNewColumn == 0 {
		return nil
	}
	fields, err := new(record.Splitter).AppendFields(nil, row.newRow)
	if err != nil {
		return err
	}
	columns := catalog.tables[tableIndex].columns
	// Debezium writes the fields in the order of the columns' numbers.
	previousNumber := 0
	for _, field := range fields {
		hash := hashName(string(field.Name))
		column := findColumn(columns[previousNumber:], hash)
		switch {
		case column == nil && c.MayHaveHadOtherColumnNames && !c.HasOtherColumnNames && findColumn(columns, hash) != nil:
			return newDDLError("has given the name %q to another column for a time", field.Name)
		case column == nil:
			continue
		case column.isUsed && c.FirstNewColumn != 0 && column.Number > max(previousNumber+1, c.FirstNewColumn):
			return newDDLError("has a new column %q whose name may have been that of another new column", field.Name)
		case column.isUsed && c.MayHaveHadOtherLabels && column.enumID != 0 && !hasOnlyLabels(field.Value, catalog.labelsByEnum[column.enumID]):
			return newDDLError("has an enum in its mapped column %q, and a value of that enum was renamed", field.Name)
		}
		previousNumber = column.Number
	}
	return nil
}

// hasOnlyLabels reports whether each string in value, which may be an array, is the text of one of labels.
func hasOnlyLabels(value []byte, labels []enumLabel) bool {
	if value[0] != '[' {
		value = slices.Concat([]byte("["), value, []byte("]"))
	}
	var elements []any
	if json.Unmarshal(value, &elements) != nil {
		return false
	}
	return !slices.ContainsFunc(elements, func(element any) bool {
		text, isText := element.(string)
		return isText && text != placeholder && !slices.ContainsFunc(labels, func(label enumLabel) bool { return label.Text == text })
	})
}
