package mapping

import (
	"fmt"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

const (
	// shortNumeric names a numeric whose precision is at most maxFloat64Digits, so that SQL's cast to float8 loses nothing.
	shortNumeric     = "short numeric"
	maxFloat64Digits = 15
	// collatedText names a string type whose collation can consider different strings equal.
	collatedText = "text with a nondeterministic collation"
)

// disagreement says that SQL's = compares a value of one of the left types with one of the right types, and that the
// result can differ from a comparison of their texts. No choice of texts avoids that, because = is not transitive across types.
type disagreement struct{ left, right []string }

var disagreements = []disagreement{
	// The real 0.1 equals the float8 0.10000000149011612, and not the numeric 0.1.
	{[]string{"float4"}, []string{"float8", "numeric", shortNumeric, "int4", "int8"}},
	// The float8 2^53 equals both 2^53 and 2^53 + 1.
	{[]string{"float8"}, []string{"numeric", "int8"}},
	// The integer -1 equals the oid 4294967295.
	{[]string{"oid"}, []string{"int2", "int4"}},
	// The citext 'Ann' equals the text 'Ann', but has the text "ann". A JSON string compares as text.
	{[]string{"citext"}, []string{"text", "varchar", "bpchar", "name", "char", "json", "jsonb"}},
	// A case-insensitive collation on one side makes 'Ann' equal 'ann'.
	{[]string{collatedText}, []string{"text", "varchar", "bpchar", "name", "char", "json", "jsonb", "citext"}},
	// The char(n) 'a' equals the varchars 'a' and 'a '.
	{[]string{"bpchar"}, []string{"varchar"}},
	{[]string{"date"}, []string{"timestamp", "timestamptz"}},
	{[]string{"timestamp"}, []string{"timestamptz"}},
	{[]string{"time"}, []string{"timetz", "interval"}},
	{[]string{"inet"}, []string{"cidr"}},
	{[]string{"macaddr"}, []string{"macaddr8"}},
}

// getComparedType returns the column's type as disagreements names it.
func (c Column) getComparedType() string {
	// The modifier of a numeric is 4 + (precision << 16 | scale).
	if c.Type.Kind == Numeric && c.TypeModifier >= 0 && (c.TypeModifier-4)>>16 <= maxFloat64Digits {
		return shortNumeric
	}
	return c.describeType()
}

func (c Column) describeType() string {
	if c.HasNondeterministicCollation {
		return collatedText
	}
	return c.TypeName
}

func canDisagree(x, y Column) bool {
	return slices.ContainsFunc(disagreements, func(types disagreement) bool {
		return slices.Contains(types.left, x.getComparedType()) && slices.Contains(types.right, y.getComparedType()) ||
			slices.Contains(types.right, x.getComparedType()) && slices.Contains(types.left, y.getComparedType())
	})
}

// ListFilterRestrictions returns the labels (or properties) of documents and the properties of nodes, of any names, between which a filter from a walk could
// find other documents than a join in SQL. The stream and the generations are not set.
func ListFilterRestrictions(bindings []*Binding) []*genpinv1.FilterRestriction {
	labelGroups := groupFieldsByType(bindings, documentKind)
	propertyGroups := groupFieldsByType(bindings, nodeKind)
	var restrictions []*genpinv1.FilterRestriction
	for _, labels := range labelGroups {
		for _, properties := range propertyGroups {
			if canDisagree(labels.column, properties.column) {
				cause := fmt.Sprintf("the label has a column of type %s and the property one of type %s, whose equal values can have different texts; "+
					"give both one type, map a stored generated column of that type, or rename the column that the filter does not mean", labels.column.describeType(), properties.column.describeType())
				restrictions = append(restrictions, &genpinv1.FilterRestriction{Labels: labels.names, Properties: properties.names, Cause: cause})
			}
		}
	}
	return restrictions
}

// fieldGroup has the names of the fields whose columns have the compared type of column.
type fieldGroup struct {
	column Column
	names  []string
}

func groupFieldsByType(bindings []*Binding, kind itemKind) []fieldGroup {
	var groups []fieldGroup
	for _, b := range bindings {
		for _, item := range b.items {
			for index := 0; item.kind == kind && index < len(item.fields); index++ {
				bound := item.fields[index]
				column := b.columns[bound.columnIndex]
				groupIndex := slices.IndexFunc(groups, func(group fieldGroup) bool { return group.column.getComparedType() == column.getComparedType() })
				if groupIndex < 0 {
					groups = append(groups, fieldGroup{column, []string{bound.name}})
				} else if group := &groups[groupIndex]; !slices.Contains(group.names, bound.name) {
					group.names = append(group.names, bound.name)
				}
			}
		}
	}
	return groups
}

// comparedColumn is a column with the table that has it.
type comparedColumn struct {
	Column
	table *Table
}

// columnGroup holds columns whose texts are compared with each other.
type columnGroup []comparedColumn

// checkColumn returns an error if SQL can compare candidate with one of the group, but their texts would disagree with it.
func (g columnGroup) checkColumn(candidate comparedColumn, use, remedy string) error {
	for _, other := range g {
		if canDisagree(candidate.Column, other.Column) {
			return candidate.table.Errorf("column %q (%s) and column %q (%s) of table %s both give %s, but equal values of these types "+
				"can have different texts; give both columns one type, map a stored generated column of that type, or %s",
				candidate.Name, candidate.describeType(), other.Name, other.describeType(), other.table, use, remedy)
		}
	}
	return nil
}

// CheckComparedTypes refuses bindings in which a walk or a filter could find other rows than a join in SQL, because two
// columns of different types fill the same placeholder of a template, or give a label and a label or property of its name.
func CheckComparedTypes(bindings []*Binding) error {
	groupByPlaceholder := map[string]columnGroup{}
	groupByLabel := map[string]columnGroup{}
	for _, b := range bindings {
		for _, item := range b.items {
			for _, label := range item.fields {
				// A document's property can also be compared as a number or time, so only FilterRestrictions limit it.
				if label.isLabel {
					groupByLabel[label.name] = append(groupByLabel[label.name], b.getComparedColumn(label.columnIndex))
				}
			}
			if err := b.addPlaceholders(groupByPlaceholder, item); err != nil {
				return err
			}
		}
	}
	for _, b := range bindings {
		for _, item := range b.items {
			for index := 0; item.kind != featureKind && index < len(item.fields); index++ {
				bound := item.fields[index]
				use := fmt.Sprintf("a label or property %q", bound.name)
				if err := groupByLabel[bound.name].checkColumn(b.getComparedColumn(bound.columnIndex), use, "rename one if no filter compares them"); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (b *Binding) addPlaceholders(groupByPlaceholder map[string]columnGroup, item *boundItem) error {
	for position, id := range item.templates {
		if item.kind == uniqueKeyKind && position == 0 {
			continue // The value is not an id.
		}
		for placeholder, columnIndex := range item.idIndexes[position] {
			key := fmt.Sprint(item.isEntityID(position), placeholder, " ", id.getShape())
			column := b.getComparedColumn(columnIndex)
			if err := groupByPlaceholder[key].checkColumn(column, fmt.Sprintf("the ids %q", id.text), "use another prefix if they are unrelated"); err != nil {
				return err
			}
			groupByPlaceholder[key] = append(groupByPlaceholder[key], column)
		}
	}
	return nil
}

func (b *Binding) getComparedColumn(index int) comparedColumn {
	return comparedColumn{b.columns[index], b.Table}
}
