package check

import "github.com/bilmora/genpin/internal/bench/source"

// parseLine returns the item of the response's resolved key, whose digest is the customer that it names. The rest of
// the response is checked against that customer, and the item against the model.
func (p *answerParser) parseLine(fields fieldReader, line source.Key) item {
	var key resolvedKey
	for fields.next() {
		if fields.tag == 12<<tagShift|bytesType {
			key.parse(fields.enter())
		}
	}
	owner, isValid := source.ParseID(source.KindCustomer, string(key.entityID))
	if !isValid || int(owner.Index()) >= p.dataset.Profile.CustomerCount {
		p.fail("%v names %q", line, key.entityID)
		return item{}
	}
	return item{line, key.writtenGeneration, uint64(owner.Index())}
}

// resolvedKey is a ResolvedKey without its name and value.
type resolvedKey struct {
	entityID          []byte
	writtenGeneration uint64
}

func (k *resolvedKey) parse(fields fieldReader) {
	for fields.next() {
		switch fields.tag {
		case 3<<tagShift | bytesType:
			k.entityID = fields.bytes
		case 4<<tagShift | varintType:
			k.writtenGeneration = fields.integer
		}
	}
}

// compareLine checks which customer the query's line names, if it has one.
func (c *comparer) compareLine() *mismatch {
	o := c.observation
	if o.query.Line == 0 {
		return nil
	}
	c.expectations = append(c.expectations[:0], c.resolve(o.query.Line))
	return c.compareRows(c.expectations, o.lines)
}
