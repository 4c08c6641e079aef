package source

import (
	"encoding/binary"
	"math"
	"math/rand/v2"

	"github.com/bilmora/genpin/internal/bench/profile"
)

const (
	// MaxContractCount is the number of contracts that a customer can have. The first always exists.
	MaxContractCount = 2
	// ModelCount is the number of device models; a set of them fits one uint64.
	ModelCount = 50

	secondContractShare = 0.5
	secondDeviceShare   = 0.2
	// One document in duplicateVectorPeriod has its topic's shared vector, so that searches meet exact ties.
	duplicateVectorPeriod = 50

	textOffsetCount = 1 << 20
	// rankMultiplier is a prime above any customer count, so multiplying by it permutes the ranks.
	rankMultiplier = 2654435761
)

// Dataset generates the content of every version. It is immutable and safe for concurrent use.
type Dataset struct {
	Profile *profile.Profile

	seed                  uint64
	readRanks, writeRanks zipf
	largeDeviceCounts     map[uint32]int
	vectors               vectorTable
	corpus                string
}

// NewDataset returns the data set of a profile and seed.
func NewDataset(p *profile.Profile, seed uint64) *Dataset {
	d := &Dataset{
		Profile: p, seed: mix(seed), largeDeviceCounts: map[uint32]int{},
		readRanks: newZipf(p.CustomerCount, p.ReadSkew), writeRanks: newZipf(p.CustomerCount, p.WriteSkew),
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for i := range p.LargeAccountCount {
		customer := d.GetRankedCustomer((i + 1) * p.LargeAccountRankStep)
		d.largeDeviceCounts[customer] = p.LargeAccountDeviceCount/2 + random.IntN(p.LargeAccountDeviceCount)
	}
	d.vectors = newVectorTable(p, random)
	const alphabet = "abcdefghijklmnopqrstuvwxyz     "
	corpus := make([]byte, textOffsetCount+p.MaxTextBytes)
	for i := range corpus {
		corpus[i] = alphabet[random.IntN(len(alphabet))]
	}
	d.corpus = string(corpus)
	return d
}

// NewRandom returns a generator that depends only on the seed and the two labels.
func (d *Dataset) NewRandom(first, second uint64) Random {
	return Random(mix(mix(d.seed+first) + second))
}

// GetRankedCustomer returns the customer with a popularity rank; rank 0 is the busiest.
func (d *Dataset) GetRankedCustomer(rank int) uint32 {
	return uint32(uint64(rank) * rankMultiplier % uint64(d.Profile.CustomerCount))
}

// GetMaxDeviceCount returns the number of devices that a contract can have. The first always exists.
func (d *Dataset) GetMaxDeviceCount(customer uint32, contract int) int {
	if contract == 0 {
		return max(d.largeDeviceCounts[customer], 2)
	}
	return 2
}

// GetDocumentIDCount returns the number of document ids. Four fifths of them exist at any time.
func (d *Dataset) GetDocumentIDCount() int { return d.Profile.DocumentCount * 5 / 4 }

// GetOwnDocumentIDCount returns the number of ids of the own documents of customer.
func (d *Dataset) GetOwnDocumentIDCount(customer uint32) int {
	if ownerCount := d.Profile.OwnerCount; ownerCount > 0 && int(customer) >= ownerCount {
		return 0
	}
	return d.Profile.OwnDocumentsPerCustomer
}

// getPresenceShare returns the probability that an optional contract or device exists.
func (d *Dataset) getPresenceShare(node Key) float64 {
	switch {
	case node.Kind() == KindContract:
		return secondContractShare
	case d.GetMaxDeviceCount(node.Index(), node.Ordinal()) > 2:
		return 0.95
	}
	return secondDeviceShare
}

// GetInitialStamp returns the stamp of key after the initial load.
func (d *Dataset) GetInitialStamp(key Key) Stamp {
	if key.IsEdge() {
		key = key.GetTarget()
	}
	isOptional := key.Kind() == KindContract && key.Ordinal() > 0 || key.Kind() == KindDevice && key.Device() > 0
	random := d.NewRandom(uint64(key), uint64(deleteFlag))
	if isOptional && random.Float64() >= d.getPresenceShare(key) ||
		key.Kind() == KindDocument && int(key.Index()) >= d.Profile.DocumentCount {
		return deleteFlag
	}
	return 0
}

// AppendFeatureRow appends the packed row of a feature group's version: the doubled column count as a
// uvarint, then little-endian float32 values in [1, 2).
func (d *Dataset) AppendFeatureRow(row []byte, key Key, stamp Stamp) []byte {
	random := d.NewRandom(uint64(key), uint64(stamp))
	row = binary.AppendUvarint(row, uint64(2*d.Profile.FeaturesPerGroup))
	for range d.Profile.FeaturesPerGroup {
		row = binary.LittleEndian.AppendUint32(row, math.Float32bits(1)|uint32(random.Uint64()>>41))
	}
	return row
}

// RevisionName is the property that identifies a version of a node or edge.
const RevisionName = "revision"

// GetRevision returns the revision of a node's or edge's version, in [1, 2^48].
func (d *Dataset) GetRevision(key Key, stamp Stamp) uint64 {
	return uint64(d.NewRandom(uint64(key), uint64(stamp)))>>16 + 1
}

var (
	modelNames     = listNames("m", ModelCount)
	modelLabels    = listNames(ModelName+"=m", ModelCount)
	categoryLabels = listNames("category=c", 10)
)

// GetDeviceModel returns the model, in [0, ModelCount), of a device with the given revision.
func GetDeviceModel(revision uint64) int { return int(revision % ModelCount) }

// DescribeNode returns the type of a node and its one property besides the revision.
func DescribeNode(kind Kind, revision uint64) (nodeType, property, value string) {
	switch kind {
	case KindCustomer:
		return "customer", "segment", [...]string{"consumer", "business"}[revision%2]
	case KindContract:
		return "contract", "status", [...]string{"active", "suspended"}[revision%2]
	}
	return "device", ModelName, modelNames[GetDeviceModel(revision)]
}

// Document is the content of a document's version.
type Document struct {
	Text   string
	Labels [2]string
	Vector VectorID
	// Language and Published are the document's properties, or empty.
	Language, Published string
	Attributes
}

// getDocumentTopic returns the topic of the shared document with index, and of the own documents of that customer.
func (d *Dataset) getDocumentTopic(index uint32) int {
	return int(index) % d.vectors.documentTopicCount
}

// GetDocument returns the content of a document's version.
func (d *Dataset) GetDocument(key Key, stamp Stamp) Document {
	random := d.NewRandom(uint64(key), uint64(stamp))
	length := d.Profile.MinTextBytes + random.IntN(d.Profile.MaxTextBytes-d.Profile.MinTextBytes+1)
	document := Document{
		Text:       d.corpus[random.IntN(textOffsetCount):][:length],
		Attributes: Attributes{model: uint8(random.IntN(ModelCount))},
		Vector:     VectorID{Topic: d.getDocumentTopic(key.Index())},
	}
	document.Labels = [2]string{categoryLabels[random.IntN(len(categoryLabels))], modelLabels[document.model]}
	document.hasExcludedCategory = document.Labels[0] == excludedCategory
	// The initial load of a real set has its vectors unchanged.
	isExact := stamp == 0
	if d.Profile.Vectors == nil {
		isExact = random.IntN(duplicateVectorPeriod) == 0
	}
	if !isExact {
		document.Vector.Noise = random.Uint64()
	}
	if d.Profile.DocumentProperties {
		document.drawProperties(key, &random)
	}
	return document
}
