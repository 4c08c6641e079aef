// Package predicate checks, compiles and evaluates genpinv1.Predicate, and parses its text form.
//
// Each value of a property has a key in up to three types, and keys of one type compare bytewise. A compiled comparison
// is a set or a half-open range of keys. The walker tests one item at a time with Program.MatchDocument, and the
// vector index keeps the same keys in sorted columns, and the keyword index beside each row, so all agree by construction.
//
// Invariants:
//   - A Program is immutable, and has at most limits.MaxComparisons comparisons.
//   - Matching an item takes time linear in its size plus that of the expression, never in their product.
package predicate

import (
	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/values"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// The types of keys.
const (
	// Presence is the type of the one empty key that every property has unless it is null.
	Presence = genpinv1.ValueType_VALUE_TYPE_UNSPECIFIED
	Text     = genpinv1.ValueType_VALUE_TYPE_TEXT
	Number   = genpinv1.ValueType_VALUE_TYPE_NUMBER
	Time     = genpinv1.ValueType_VALUE_TYPE_TIME

	typeCount = Time + 1
	// ExtendedTime is the type of the column that has the keys of the values.ExtendedTime. No comparison has it.
	ExtendedTime = typeCount
)

// Column identifies the keys of one type of one property.
type Column struct {
	Property string
	Type     genpinv1.ValueType
}

// Kind says what an Expression is.
type Kind uint8

// The kinds. Those after NoneOf are comparisons. The last three hold if any key of their column satisfies them.
const (
	AllOf Kind = iota
	AnyOf
	NoneOf
	// HasLabel holds if a document has one of Keys as a label.
	HasLabel
	// InSet is satisfied by one of Keys, AtLeast by a key of at least Bound, and Below by a key below it.
	InSet
	AtLeast
	Below
)

// Expression is one node of a compiled predicate.
type Expression struct {
	Kind Kind
	// Operands are those of AllOf, AnyOf and NoneOf. There is at least one.
	Operands []Expression

	Column Column
	// Keys is ascending and has no duplicates.
	Keys  []string
	Bound string
	// HasExtendedTimes is set if the comparison also covers the property's column of type ExtendedTime.
	HasExtendedTimes bool
	// bit has one bit set, which differs between the comparisons of a Program.
	bit uint64
}

// Program is a compiled predicate.
type Program struct {
	Root Expression
	// testsByProperty and bitsByLabel have the comparisons, arranged for matching one item.
	testsByProperty map[string]*[typeCount]columnTests
	bitsByLabel     map[string]uint64
	comparisonCount int
	// hasFormat4Times is set if a values.ExtendedTime is no time.
	hasFormat4Times bool
}

// WithFormat4Times returns a Program whose matching takes no values.ExtendedTime of an item for a time.
// It returns nil if p is nil.
func (p *Program) WithFormat4Times() *Program {
	if p == nil {
		return nil
	}
	changed := *p
	changed.hasFormat4Times = true
	return &changed
}

// appendKey appends the key of text in valueType, if it has one. valueType is not Presence.
func (p *Program) appendKey(destination []byte, valueType genpinv1.ValueType, text []byte) (extended []byte, hasKey bool) {
	switch valueType {
	case Number:
		return values.AppendNumberKey(destination, text)
	case Time:
		extended, form := values.AppendTimeKeyWithForm(destination, text)
		return extended, form == values.BasicTime || form == values.ExtendedTime && !p.hasFormat4Times
	}
	return append(destination, text...), true
}

// visitProperties calls visit with the name and the encoded google.protobuf.Value of each member of an encoded
// google.protobuf.Struct that is not null.
func visitProperties(properties []byte, visit func(name, value []byte)) {
	for entries := (wire.Reader{Rest: properties}); entries.Next(); {
		var name, value []byte
		for fields := (wire.Reader{Rest: entries.Bytes}); fields.Next(); {
			switch fields.Number {
			case fieldnumber.FieldsEntryKey:
				name = fields.Bytes
			case fieldnumber.FieldsEntryValue:
				value = fields.Bytes
			}
		}
		if kind := (wire.Reader{Rest: value}); kind.Next() && kind.Number != fieldnumber.ValueNullValue {
			visit(name, value)
		}
	}
}

// VisitKeys calls visit with every key of an encoded google.protobuf.Struct. key is valid only during the call.
func VisitKeys(properties []byte, visit func(column Column, key []byte)) {
	var key []byte
	visitProperties(properties, func(name, value []byte) {
		property := string(name)
		visit(Column{property, Presence}, nil)
		key = visitValueKeys(key, value, func(valueType genpinv1.ValueType, key []byte) { visit(Column{property, valueType}, key) })
	})
}

// visitValueKeys is VisitKeys for an encoded google.protobuf.Value, without Presence. It builds the keys in key, and returns that.
func visitValueKeys(key, value []byte, visit func(valueType genpinv1.ValueType, key []byte)) []byte {
	values.VisitTexts(value, func(text []byte) {
		key = append(key[:0], text...)
		visit(Text, key)
		var isNumber bool
		if key, isNumber = values.AppendNumberKey(key[:0], text); isNumber {
			visit(Number, key)
		}
		var form values.TimeForm
		switch key, form = values.AppendTimeKeyWithForm(key[:0], text); form {
		case values.BasicTime:
			visit(Time, key)
		case values.ExtendedTime:
			visit(ExtendedTime, key)
		}
	})
	return key
}

// VisitComparisons calls visit with each comparison of source, which may be nil, from left to right.
func VisitComparisons(source *genpinv1.Predicate, visit func(comparison *genpinv1.Predicate)) {
	if source == nil {
		return
	}
	if len(source.AllOf)+len(source.AnyOf)+len(source.NoneOf) == 0 {
		visit(source)
	}
	for _, operands := range [...][]*genpinv1.Predicate{source.AllOf, source.AnyOf, source.NoneOf} {
		for _, operand := range operands {
			VisitComparisons(operand, visit)
		}
	}
}
