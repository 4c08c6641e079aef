package check

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/bilmora/genpin/internal/bench/source"
)

// Answer holds the fields of a GetContextResponse that are not content. The tokens point into the encoded response.
type Answer struct {
	Generation    uint64
	HasStaleness  bool
	Staleness     time.Duration
	LeaseDuration time.Duration
	StepCount     int
	// DocumentDigest covers the hits, their order and their scores. It is not 0.
	DocumentDigest uint64

	SessionToken, LeaseToken, NextPageToken []byte
}

// answerParser reduces an encoded GetContextResponse in place. Decoding it would allocate over 100 objects, whose
// collection delays reads. The field numbers are those of read.proto and struct.proto.
type answerParser struct {
	dataset   *source.Dataset
	customer  uint32
	startNode source.Key
	// key is the element of GetContextResponse.keys.
	key resolvedKey

	answer                                   Answer
	lines, features, start, steps, documents []item
	scores                                   []float32
	isMalformed                              bool
	err                                      error
}

var parserPool = sync.Pool{New: func() any { return &answerParser{} }}

// observe reduces a response. It fails if the response is malformed, or names something that query cannot return.
func observe(dataset *source.Dataset, query source.Query, encodedResponse []byte) (Answer, *observation, error) {
	p := parserPool.Get().(*answerParser)
	defer parserPool.Put(p)
	*p = answerParser{
		dataset: dataset, lines: p.lines[:0],
		features: p.features[:0], start: p.start[:0], steps: p.steps[:0], documents: p.documents[:0], scores: p.scores[:0],
	}
	fields := fieldReader{rest: encodedResponse, isMalformed: &p.isMalformed}
	if query.Line != 0 {
		p.lines = append(p.lines, p.parseLine(fields, query.Line))
		query.Customer = uint32(p.lines[0].digest)
	}
	p.customer = query.Customer
	p.startNode = query.GetStartNode()
	p.parseResponse(fields)
	if p.isMalformed {
		return p.answer, nil, errors.New("the response is not valid protobuf")
	}
	if query.HasKey && string(p.key.entityID) != source.NewKey(source.KindCustomer, query.Customer, 0, 0).FormatID() {
		p.fail("the unique key of customer %d names %q", query.Customer, p.key.entityID)
	}
	o := observationPool.Get().(*observation)
	*o = observation{
		query: query, generation: p.answer.Generation, hasNextPage: len(p.answer.NextPageToken) > 0,
		items: o.items[:0], scores: append(o.scores[:0], p.scores...),
	}
	for _, section := range [...][]item{p.lines, p.features, p.start, p.steps, p.documents} {
		o.items = append(o.items, section...)
	}
	rest := o.items
	takeSection := func(parsed []item) []item {
		section := rest[:len(parsed)]
		rest = rest[len(parsed):]
		return section
	}
	o.lines = takeSection(p.lines)
	o.features = takeSection(p.features)
	o.start = takeSection(p.start)
	o.steps = takeSection(p.steps)
	o.documents = takeSection(p.documents)
	p.answer.DocumentDigest = o.computeDocumentDigest()
	return p.answer, o, p.err
}

func (o *observation) computeDocumentDigest() uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	var digest uint64
	for i, hit := range o.documents {
		digest = (digest+uint64(hit.key))*multiplier + uint64(math.Float32bits(o.scores[i]))
	}
	return max(digest, 1)
}

func (p *answerParser) fail(format string, arguments ...any) {
	p.err = cmp.Or(p.err, fmt.Errorf(format, arguments...))
}

func (p *answerParser) parseResponse(fields fieldReader) {
	for fields.next() {
		switch fields.tag {
		case 1<<tagShift | varintType:
			p.answer.Generation = fields.integer
		case 2<<tagShift | bytesType:
			p.answer.HasStaleness = true
			p.answer.Staleness = readDuration(fields.enter())
		case 3<<tagShift | bytesType:
			p.answer.SessionToken = fields.bytes
		case 4<<tagShift | bytesType:
			p.answer.LeaseToken = fields.bytes
		case 5<<tagShift | bytesType:
			p.answer.LeaseDuration = readDuration(fields.enter())
		case 7<<tagShift | bytesType:
			p.parseFeatureGroup(fields.enter())
		case 8<<tagShift | bytesType:
			p.parseWalk(fields.enter())
		case 9<<tagShift | bytesType:
			p.parseDocument(fields.enter())
		case 15<<tagShift | varintType:
			p.fail("missing_vector_count is %d, but every document is written with its vector", fields.integer)
		case 12<<tagShift | bytesType:
			p.key.parse(fields.enter())
		}
	}
}

func (p *answerParser) parseFeatureGroup(fields fieldReader) {
	var name, packedRow []byte
	var writtenGeneration uint64
	customer := p.customer
	for fields.next() {
		switch fields.tag {
		case 1<<tagShift | bytesType:
			name = fields.bytes
		case 2<<tagShift | varintType:
			writtenGeneration = fields.integer
		case 4<<tagShift | bytesType:
			packedRow = fields.bytes
		case 8<<tagShift | bytesType:
			entity, isValid := source.ParseID(source.KindCustomer, string(fields.bytes))
			if !isValid {
				p.fail("features of the unknown entity %q", fields.bytes)
			}
			customer = entity.Index()
		}
	}
	for group := range p.dataset.Profile.FeatureGroupCount {
		if source.GetGroupName(group) == string(name) {
			key := source.NewKey(source.KindFeatures, customer, group, 0)
			p.features = append(p.features, item{key, writtenGeneration, hashBytes(packedRow)})
			return
		}
	}
	p.fail("unknown feature group %q", name)
}

func (p *answerParser) parseWalk(fields fieldReader) {
	for fields.next() {
		switch fields.tag {
		case 1<<tagShift | bytesType:
			var start parsedNode
			start.parse(fields.enter())
			key := p.startNode
			if !key.HasID(string(start.id)) {
				p.fail("the walk starts at %q", start.id)
			}
			p.start = append(p.start, item{key, start.writtenGeneration, start.getDigest(key.Kind())})
		case 2<<tagShift | bytesType:
			p.parseStep(fields.enter())
		case 3<<tagShift | bytesType:
			p.answer.NextPageToken = fields.bytes
		}
	}
}

func (p *answerParser) parseStep(fields fieldReader) {
	var hop, edgeWrittenGeneration uint64
	var sourceID []byte
	var edge parsedProperties
	var target parsedNode
	for fields.next() {
		switch fields.tag {
		case 1<<tagShift | varintType:
			hop = fields.integer
		case 2<<tagShift | bytesType:
			sourceID = fields.bytes
		case 3<<tagShift | bytesType:
			edge.parse(fields.enter())
		case 4<<tagShift | varintType:
			edgeWrittenGeneration = fields.integer
		case 5<<tagShift | bytesType:
			target.parse(fields.enter())
		}
	}
	p.answer.StepCount++
	edgeKey, key, isValid := p.findStepKeys(hop, sourceID, target.id)
	if !isValid {
		p.fail("the walk has a step from %q to %q at hop %d", sourceID, target.id, hop)
		return
	}
	var edgeDigest uint64
	if edge.count == 1 {
		edgeDigest = edge.revision
	}
	p.steps = append(p.steps, item{edgeKey, edgeWrittenGeneration, edgeDigest}, item{key, target.writtenGeneration, target.getDigest(key.Kind())})
}

func (p *answerParser) parseDocument(fields fieldReader) {
	var id, ownerID, text []byte
	var writtenGeneration, labelsDigest, propertiesDigest uint64
	var score float32
	for fields.next() {
		switch fields.tag {
		case 1<<tagShift | bytesType:
			id = fields.bytes
		case 2<<tagShift | varintType:
			writtenGeneration = fields.integer
		case 3<<tagShift | fixed32Type:
			score = math.Float32frombits(uint32(fields.integer))
		case 4<<tagShift | bytesType:
			labelsDigest = extendDigest(labelsDigest, hashBytes(fields.bytes))
		case 5<<tagShift | bytesType:
			text = fields.bytes
		case 7<<tagShift | bytesType:
			propertiesDigest = parsePropertiesDigest(fields.enter())
		case 8<<tagShift | bytesType:
			ownerID = fields.bytes
		}
	}
	key, isValid := source.ParseID(source.KindDocument, string(id))
	isValid = isValid && int(key.Index()) < p.dataset.GetDocumentIDCount()
	if len(ownerID) > 0 {
		key, isValid = source.ParseID(source.KindOwnDocument, string(id))
		isValid = isValid && key.Ordinal() < p.dataset.GetOwnDocumentIDCount(p.customer) &&
			key.Index() == p.customer && source.NewKey(source.KindCustomer, p.customer, 0, 0).HasID(string(ownerID))
	}
	if !isValid {
		p.fail("unknown document %q, or one of another owner, %q", id, ownerID)
	}
	digest := extendDigest(labelsDigest, hashBytes(text)) + propertiesDigest
	p.documents = append(p.documents, item{key, writtenGeneration, digest})
	p.scores = append(p.scores, score)
}

// parsePropertiesDigest returns the sum of digestProperty over a google.protobuf.Struct of strings.
func parsePropertiesDigest(fields fieldReader) (digest uint64) {
	for fields.next() {
		if fields.tag == 1<<tagShift|bytesType {
			var entry parsedProperties
			entry.parseEntry(fields.enter())
			digest += digestProperty(hashBytes(entry.otherName), hashBytes(entry.otherText))
		}
	}
	return digest
}

type parsedNode struct {
	id, nodeType      []byte
	writtenGeneration uint64
	properties        parsedProperties
}

func (n *parsedNode) parse(fields fieldReader) {
	for fields.next() {
		switch fields.tag {
		case 1<<tagShift | bytesType:
			n.id = fields.bytes
		case 2<<tagShift | varintType:
			n.writtenGeneration = fields.integer
		case 3<<tagShift | bytesType:
			n.nodeType = fields.bytes
		case 4<<tagShift | bytesType:
			n.properties.parse(fields.enter())
		}
	}
}

// getDigest returns the node's revision, or 0 if its content does not belong to that revision.
func (n *parsedNode) getDigest(kind source.Kind) uint64 {
	properties := &n.properties
	nodeType, name, value := source.DescribeNode(kind, properties.revision)
	if string(n.nodeType) != nodeType || properties.count != 2 || string(properties.otherName) != name || string(properties.otherText) != value {
		return 0
	}
	return properties.revision
}

// parsedProperties is a google.protobuf.Struct that is expected to hold a revision and at most one string.
type parsedProperties struct {
	count int
	// revision is 0 unless it is a positive integer.
	revision             uint64
	otherName, otherText []byte
}

func (p *parsedProperties) parse(fields fieldReader) {
	for fields.next() {
		if fields.tag == 1<<tagShift|bytesType {
			p.parseEntry(fields.enter())
		}
	}
}

func (p *parsedProperties) parseEntry(fields fieldReader) {
	var name, text []byte
	var number float64
	for fields.next() {
		switch fields.tag {
		case 1<<tagShift | bytesType:
			name = fields.bytes
		case 2<<tagShift | bytesType:
			number, text = parseValue(fields.enter())
		}
	}
	p.count++
	switch {
	case string(name) != source.RevisionName:
		p.otherName = name
		p.otherText = text
	case number >= 1 && number == float64(uint64(number)):
		p.revision = uint64(number)
	}
}

// parseValue decodes a google.protobuf.Value, of whose fields the last one counts.
func parseValue(fields fieldReader) (number float64, text []byte) {
	for fields.next() {
	}
	switch fields.tag {
	case 2<<tagShift | fixed64Type:
		return math.Float64frombits(fields.integer), nil
	case 3<<tagShift | bytesType:
		return 0, fields.bytes
	}
	return 0, nil
}
