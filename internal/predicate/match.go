package predicate

import (
	"bytes"
	"slices"
	"unsafe"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/values"
)

// The work of a lookup of a name, a label or a key, and of one comparison, in about nanoseconds.
const (
	lookupWork     = 24
	comparisonWork = 16
)

// columnTests has the comparisons of one column, as the bits that they set.
type columnTests struct {
	isUsed    bool
	bitsByKey map[string]uint64
	ranges    []Expression
}

// addTest makes the matching of an item set the bit of comparison if that holds.
func (p *Program) addTest(comparison Expression) {
	if comparison.Kind == HasLabel {
		p.bitsByLabel = addBits(p.bitsByLabel, comparison)
		return
	}
	property := comparison.Column.Property
	if p.testsByProperty[property] == nil {
		p.testsByProperty[property] = new([typeCount]columnTests)
	}
	tests := &p.testsByProperty[property][comparison.Column.Type]
	tests.isUsed = true
	if comparison.Kind == InSet {
		tests.bitsByKey = addBits(tests.bitsByKey, comparison)
	} else {
		tests.ranges = append(tests.ranges, comparison)
	}
}

func addBits(bitsByKey map[string]uint64, comparison Expression) map[string]uint64 {
	if bitsByKey == nil {
		bitsByKey = make(map[string]uint64, len(comparison.Keys))
	}
	for _, key := range comparison.Keys {
		bitsByKey[key] |= comparison.bit
	}
	return bitsByKey
}

// MatchDocument reports whether an item matches. properties is an encoded google.protobuf.Struct. It subtracts its work
// from remainingWork before it does it. If that becomes negative, it stops, and its result has no meaning.
func (p *Program) MatchDocument(labels []string, properties []byte, remainingWork *int) bool {
	trueBits := p.testLabels(labels)
	*remainingWork -= len(labels)*lookupWork + p.comparisonCount*comparisonWork
	visitProperties(properties, func(name, value []byte) {
		*remainingWork -= lookupWork
		tests := p.testsByProperty[string(name)]
		if tests == nil {
			return
		}
		trueBits |= tests[Presence].bitsByKey[""]
		for valueType := Text; valueType < typeCount; valueType++ {
			if !tests[valueType].isUsed {
				continue
			}
			if *remainingWork -= len(value) * values.WorkPerByte; *remainingWork >= 0 {
				trueBits |= p.testValue(&tests[valueType], valueType, value)
			}
		}
	})
	return p.Root.evaluate(trueBits)
}

func (p *Program) testLabels(labels []string) (trueBits uint64) {
	for _, label := range labels {
		trueBits |= p.bitsByLabel[label]
	}
	return trueBits
}

// testValue returns the bits of the comparisons that hold for an encoded google.protobuf.Value. Only the lowest and
// the highest key matter to a range, so a long list costs one pass, however many ranges there are.
func (p *Program) testValue(t *columnTests, valueType genpinv1.ValueType, value []byte) (trueBits uint64) {
	var key, lowest, highest []byte
	hasRangeKey := false
	values.VisitTexts(value, func(text []byte) {
		if valueType != Text {
			var hasKey bool
			if key, hasKey = p.appendKey(key[:0], valueType, text); !hasKey {
				return
			}
			text = key
		}
		trueBits |= t.bitsByKey[string(text)]
		if len(t.ranges) == 0 {
			return
		}
		if !hasRangeKey || bytes.Compare(text, lowest) < 0 {
			lowest = append(lowest[:0], text...)
		}
		if !hasRangeKey || bytes.Compare(text, highest) > 0 {
			highest = append(highest[:0], text...)
		}
		hasRangeKey = true
	})
	if hasRangeKey {
		trueBits |= t.testRanges(lowest, highest)
	}
	return trueBits
}

// testRanges returns the bits of the ranges that hold for the lowest or the highest key of a column.
func (t *columnTests) testRanges(lowest, highest []byte) (trueBits uint64) {
	for index := range t.ranges {
		comparison := &t.ranges[index]
		if comparison.IsSatisfiedBy(getString(lowest)) || comparison.IsSatisfiedBy(getString(highest)) {
			trueBits |= comparison.bit
		}
	}
	return trueBits
}

// getString returns key without a copy.
func getString(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }

// evaluate returns the value of e, given the bits of the comparisons that hold.
func (e *Expression) evaluate(trueBits uint64) bool {
	if len(e.Operands) == 0 {
		return trueBits&e.bit != 0
	}
	for index := range e.Operands {
		// A false operand decides AllOf, and a true one decides the others.
		if e.Operands[index].evaluate(trueBits) != (e.Kind == AllOf) {
			return e.Kind == AnyOf
		}
	}
	return e.Kind != AnyOf
}

// IsSatisfiedBy reports whether one key of its column satisfies a comparison.
func (e *Expression) IsSatisfiedBy(key string) bool {
	switch e.Kind {
	case AtLeast:
		return key >= e.Bound
	case Below:
		return key < e.Bound
	}
	_, isInSet := slices.BinarySearch(e.Keys, key)
	return isInSet
}
