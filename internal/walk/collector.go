package walk

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/values"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

const (
	// A ValueSet with at most maxUnindexedValues is searched linearly, which allocates nothing.
	maxUnindexedValues    = 32
	indexEntryBytes       = 32
	maxPooledValueSetSize = 16 << 10

	// The work of a node's lookup covers the first freeValueBytes of its value. A further one may be compared with
	// maxUnindexedValues others.
	freeValueBytes      = 64
	collectedByteWork   = 2 * values.WorkPerByte
	skippedPropertyWork = 8
)

// Collector asks for the distinct values of one property of the nodes at one hop.
type Collector struct {
	Hop      int
	Property string
	// FilterIndex is the index in DocumentQuery.filters, for errors, or NoFilterIndex.
	FilterIndex int
}

// IDProperty is the Property of a Collector of the nodes' ids. The store protocol has no such collector.
const IDProperty = ""

// CollectsIDs reports whether a Collector has IDProperty, so that no host can run the walk.
func (q *Query) CollectsIDs() bool {
	return slices.ContainsFunc(q.Collectors, func(collector Collector) bool { return collector.Property == IDProperty })
}

// NoFilterIndex is the FilterIndex of a Collector that no element of DocumentQuery.filters needs.
const NoFilterIndex = -1

// collectNode adds the property's values in an encoded Node, or its id, to set. See Walker.RemainingWork.
func (c *Collector) collectNode(id, node []byte, set *ValueSet, remainingWork *int) *apierror.Error {
	if c.Property == IDProperty {
		set.addValue(id)
		if set.count > limits.MaxEntities {
			return apierror.NewLimitExceeded("walk_hop", set.count, limits.MaxEntities, "or more entities")
		}
		return nil
	}
	var value []byte
	for entries := (wire.Reader{Rest: findField(node, fieldnumber.NodeProperties)}); entries.Next(); *remainingWork -= skippedPropertyWork {
		if string(findField(entries.Bytes, fieldnumber.FieldsEntryKey)) == c.Property {
			value = findField(entries.Bytes, fieldnumber.FieldsEntryValue)
			break
		}
	}
	if *remainingWork -= max(len(value)-freeValueBytes, 0) * collectedByteWork; *remainingWork < 0 {
		return ErrWorkExceeded
	}
	values.VisitTexts(value, set.addText)
	if set.count > limits.MaxFilterValues {
		return apierror.NewLimitExceeded(c.getFieldName(), set.count, limits.MaxFilterValues, "or more values")
	}
	if set.byteCount > limits.MaxFilterBytes {
		return apierror.NewLimitExceeded(c.getFieldName(), set.byteCount, limits.MaxFilterBytes, "or more bytes of values")
	}
	return nil
}

func (c *Collector) getFieldName() string {
	if c.FilterIndex == NoFilterIndex {
		return "documents.predicate.from_walk"
	}
	return fmt.Sprintf("documents.filters[%d].from_walk", c.FilterIndex)
}

func findField(message []byte, number int) []byte {
	fields := wire.Reader{Rest: message}
	for fields.Next() {
		if int(fields.Number) == number {
			return fields.Bytes
		}
	}
	return nil
}

// ValueSet holds the text of each distinct value that a label could hold, in the order in which the walk met them.
type ValueSet struct {
	// encoded is a HostWalkValues.
	encoded   []byte
	count     int
	byteCount int
	// index is nil until a value is added to a set with more than maxUnindexedValues.
	index map[string]struct{}
}

// GetCount returns the number of values.
func (s *ValueSet) GetCount() int { return s.count }

// GetByteCount returns the total length of the values.
func (s *ValueSet) GetByteCount() int { return s.byteCount }

// All iterates over the values.
func (s *ValueSet) All() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		fields := wire.Reader{Rest: s.encoded}
		for fields.Next() {
			if !yield(fields.Bytes) {
				return
			}
		}
	}
}

func (s *ValueSet) reset() { *s = ValueSet{encoded: wire.Recycle(s.encoded, maxPooledValueSetSize)} }

func (s *ValueSet) getRetainedBytes() int {
	if s.index == nil {
		return cap(s.encoded)
	}
	return cap(s.encoded) + s.byteCount + s.count*indexEntryBytes
}

// decode replaces the values with those of a HostWalkValues, and reports whether that is well-formed.
func (s *ValueSet) decode(encoded []byte) bool {
	*s = ValueSet{encoded: append(s.encoded[:0], encoded...)}
	fields := wire.Reader{Rest: encoded}
	for fields.Next() {
		if fields.Number != storewire.CollectedValues {
			return false
		}
		s.count++
		s.byteCount += len(fields.Bytes)
	}
	return !fields.IsMalformed
}

func (s *ValueSet) addText(text []byte) {
	if len(text) < limits.MaxLabelBytes {
		s.addValue(text)
	}
}

func (s *ValueSet) addValue(text []byte) {
	if s.contains(text) {
		return
	}
	s.encoded = wire.AppendBytes(s.encoded, storewire.CollectedValues, text)
	s.count++
	s.byteCount += len(text)
	if s.index != nil {
		s.index[string(text)] = struct{}{}
	}
}

func (s *ValueSet) contains(text []byte) bool {
	if s.count <= maxUnindexedValues {
		for value := range s.All() {
			if bytes.Equal(value, text) {
				return true
			}
		}
		return false
	}
	if s.index == nil {
		s.index = map[string]struct{}{}
		for value := range s.All() {
			s.index[string(value)] = struct{}{}
		}
	}
	_, isKnown := s.index[string(text)]
	return isKnown
}
