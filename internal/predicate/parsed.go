package predicate

import (
	"bytes"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wire"
)

// The parsed form of an item's properties is a sequence of two sized values for each property: its name, and its columns.
// Each column with a key is a type byte and a sized block. A block has the sized keys: the lowest, then the highest if
// there are two, and then all of them if there are more. So a range costs the same however long the list is.

// Parser converts properties to the form that Program.MatchParsed takes. The zero value is ready, and is not safe for
// concurrent use.
type Parser struct {
	columns [ExtendedTime + 1]parsedColumn
	// The remaining fields are scratch memory.
	key, block, encodedColumns, parsed []byte
}

type parsedColumn struct {
	keyCount              int
	lowest, highest, keys []byte
}

// ParseProperties takes an encoded google.protobuf.Struct. The result is valid until the next call.
func (p *Parser) ParseProperties(properties []byte) []byte {
	p.parsed = p.parsed[:0]
	visitProperties(properties, func(name, value []byte) {
		p.key = visitValueKeys(p.key, value, func(valueType genpinv1.ValueType, key []byte) { p.columns[valueType].addKey(key) })
		p.encodedColumns = p.encodedColumns[:0]
		for valueType := range p.columns {
			if column := &p.columns[valueType]; column.keyCount > 0 {
				p.block = column.takeBlock(p.block[:0])
				p.encodedColumns = wire.AppendSized(append(p.encodedColumns, byte(valueType)), p.block)
			}
		}
		p.parsed = wire.AppendSized(wire.AppendSized(p.parsed, name), p.encodedColumns)
	})
	return p.parsed
}

func (c *parsedColumn) addKey(key []byte) {
	if c.keyCount == 0 || bytes.Compare(key, c.lowest) < 0 {
		c.lowest = append(c.lowest[:0], key...)
	}
	if c.keyCount == 0 || bytes.Compare(key, c.highest) > 0 {
		c.highest = append(c.highest[:0], key...)
	}
	c.keys = wire.AppendSized(c.keys, key)
	c.keyCount++
}

// takeBlock appends the column's block, and empties the column.
func (c *parsedColumn) takeBlock(block []byte) []byte {
	block = wire.AppendSized(block, c.lowest)
	if c.keyCount > 1 {
		block = wire.AppendSized(block, c.highest)
	}
	if c.keyCount > 2 {
		block = append(block, c.keys...)
	}
	c.keyCount = 0
	c.keys = c.keys[:0]
	return block
}

// MatchParsed is MatchDocument for a result of Parser.ParseProperties. It also returns its work, in about nanoseconds.
func (p *Program) MatchParsed(labels []string, parsed []byte) (isMatch bool, work int) {
	trueBits := p.testLabels(labels)
	lookupCount := len(labels)
	for len(parsed) > 0 {
		var name, columns []byte
		name, parsed = wire.CutSized(parsed)
		columns, parsed = wire.CutSized(parsed)
		lookupCount++
		tests := p.testsByProperty[string(name)]
		if tests == nil {
			continue
		}
		trueBits |= tests[Presence].bitsByKey[""]
		for len(columns) > 0 {
			valueType := genpinv1.ValueType(columns[0])
			var block []byte
			block, columns = wire.CutSized(columns[1:])
			if valueType == ExtendedTime && !p.hasFormat4Times {
				valueType = Time
			}
			if valueType != ExtendedTime && tests[valueType].isUsed {
				trueBits |= tests[valueType].testBlock(block, &lookupCount)
			}
		}
	}
	return p.Root.evaluate(trueBits), lookupCount*lookupWork + p.comparisonCount*comparisonWork
}

// testBlock returns the bits of the comparisons that hold for a block, and adds its lookups to lookupCount.
func (t *columnTests) testBlock(block []byte, lookupCount *int) (trueBits uint64) {
	lowest, rest := wire.CutSized(block)
	highest := lowest
	if len(rest) > 0 {
		highest, _ = wire.CutSized(rest)
	}
	for len(t.bitsByKey) > 0 && len(block) > 0 {
		var key []byte
		key, block = wire.CutSized(block)
		trueBits |= t.bitsByKey[string(key)]
		*lookupCount++
	}
	return trueBits | t.testRanges(lowest, highest)
}
