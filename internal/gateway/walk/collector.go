package walk

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/wire"
)

// Collector gathers the distinct values of one property of the nodes at one hop.
type Collector struct {
	Hop      int
	Property string
	// FilterIndex is the index in DocumentQuery.filters, for errors.
	FilterIndex int
	// Values has the text of each value that a label could hold.
	Values     map[string]struct{}
	ValueBytes int
}

func (c *Collector) reset() { c.Values, c.ValueBytes = map[string]struct{}{}, 0 }

// addNode collects from an encoded Node.
func (c *Collector) addNode(node []byte) *apierror.Error {
	const nodeProperties, entryKey, entryValue = 4, 1, 2
	for entries := (wire.Reader{Rest: findField(node, nodeProperties)}); entries.Next(); {
		if string(findField(entries.Bytes, entryKey)) == c.Property {
			c.addValue(findField(entries.Bytes, entryValue))
			break
		}
	}
	if len(c.Values) > limits.MaxFilterValues {
		return apierror.NewLimitExceeded(c.getFieldName(), len(c.Values), limits.MaxFilterValues, "or more values")
	}
	if c.ValueBytes > limits.MaxFilterBytes {
		return apierror.NewLimitExceeded(c.getFieldName(), c.ValueBytes, limits.MaxFilterBytes, "or more bytes of values")
	}
	return nil
}

func (c *Collector) getFieldName() string {
	return fmt.Sprintf("documents.filters[%d].from_walk", c.FilterIndex)
}

// addValue collects from an encoded google.protobuf.Value. Nulls and objects have no text.
func (c *Collector) addValue(value []byte) {
	const numberValue, stringValue, boolValue, listValue = 2, 3, 4, 6
	for kind := (wire.Reader{Rest: value}); kind.Next(); {
		switch kind.Number {
		case numberValue:
			if text, err := json.Marshal(math.Float64frombits(kind.Integer)); err == nil {
				c.addText(text)
			}
		case stringValue:
			c.addText(kind.Bytes)
		case boolValue:
			c.addText(strconv.AppendBool(nil, kind.Integer != 0))
		case listValue:
			for elements := (wire.Reader{Rest: kind.Bytes}); elements.Next(); {
				c.addValue(elements.Bytes)
			}
		}
	}
}

func (c *Collector) addText(text []byte) {
	if _, isKnown := c.Values[string(text)]; !isKnown && len(text) < limits.MaxLabelBytes {
		c.Values[string(text)] = struct{}{}
		c.ValueBytes += len(text)
	}
}

func findField(message []byte, number int) []byte {
	for fields := (wire.Reader{Rest: message}); fields.Next(); {
		if int(fields.Number) == number {
			return fields.Bytes
		}
	}
	return nil
}
