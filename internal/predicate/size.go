package predicate

import (
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// SizeChecker refuses the predicates of one request before they are decoded, so that their depth and size cost neither
// stack nor memory. The zero value is ready.
type SizeChecker struct {
	valueCount     int
	predicateCount int
	// comparisonCount is that of the current predicate.
	comparisonCount int
}

// maxPredicateCount is the number of fields that can hold a predicate. A field that is encoded twice counts twice,
// because its parts are merged.
const maxPredicateCount = 2*limits.MaxWalkHops + 1

// CheckEncoded returns an error that names field if an encoded Predicate is above a limit. It stops at that limit.
func (c *SizeChecker) CheckEncoded(field string, encoded []byte) *apierror.Error {
	c.predicateCount++
	if c.predicateCount > maxPredicateCount {
		return apierror.NewLimitExceeded(field, c.predicateCount, maxPredicateCount, "or more predicates, with the request's others")
	}
	c.comparisonCount = 0
	return c.checkNode(field, encoded, 1)
}

// GetValueCount returns the number of values of all predicates that have been checked.
func (c *SizeChecker) GetValueCount() int { return c.valueCount }

func (c *SizeChecker) checkNode(field string, encoded []byte, depth int) *apierror.Error {
	if depth > limits.MaxPredicateDepth {
		return NewDepthError(field)
	}
	isComparison := true
	fields := wire.Reader{Rest: encoded}
	for fields.Next() {
		switch fields.Number {
		case fieldnumber.PredicateAllOf, fieldnumber.PredicateAnyOf, fieldnumber.PredicateNoneOf:
			isComparison = false
			if err := c.checkNode(field, fields.Bytes, depth+1); err != nil {
				return err
			}
		case fieldnumber.PredicateValues:
			c.valueCount++
		}
		if c.valueCount > limits.MaxPredicateValues {
			return apierror.NewLimitExceeded(field, c.valueCount, limits.MaxPredicateValues,
				"or more values, with those of the request's other predicates")
		}
	}
	if fields.IsMalformed {
		return apierror.NewInvalidField(field, "...", "expected the protobuf wire format")
	}
	if isComparison {
		c.comparisonCount++
	}
	if c.comparisonCount > limits.MaxComparisons {
		return newComparisonCountError(field)
	}
	return nil
}

// NewDepthError returns the error of a predicate in field that is nested too deeply.
func NewDepthError(field string) *apierror.Error {
	return apierror.NewLimitExceeded(field, limits.MaxPredicateDepth+1, limits.MaxPredicateDepth, "or more levels of nesting")
}

func newComparisonCountError(field string) *apierror.Error {
	return apierror.NewLimitExceeded(field, limits.MaxComparisons+1, limits.MaxComparisons, "or more comparisons")
}
