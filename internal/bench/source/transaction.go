package source

// Write is one event: it gives Key the version Stamp.
type Write struct {
	Key   Key
	Stamp Stamp
}

const (
	featureEventShare  = 0.80
	documentEventShare = 0.02
	// featureDeleteShare applies to the last group of a profile with several.
	featureDeleteShare = 0.05
	// retractionShare keeps four fifths of the document ids in use.
	retractionShare = 0.2
	// ownDocumentShare of the transactions also write an own document, if the profile has any.
	ownDocumentShare = 0.1

	// BulkEdgesPerTransaction is the size of a transaction of BulkStream and of a backfill chunk.
	BulkEdgesPerTransaction = 1000
)

// transactionBuilder stamps the writes of one transaction.
type transactionBuilder struct {
	writes    []Write
	nextStamp Stamp
	random    Random
}

func (b *transactionBuilder) add(key Key, isDelete bool) {
	write := Write{key, b.nextStamp}
	if isDelete {
		write.Stamp |= deleteFlag
	}
	b.writes = append(b.writes, write)
	b.nextStamp++
}

// GenerateTransaction returns the writes of a transaction in order, reusing the memory of writes.
// Sequence numbers start at 1.
func (d *Dataset) GenerateTransaction(writes []Write, stream int, sequence uint64) []Write {
	b := transactionBuilder{writes: writes[:0], nextStamp: newStamp(stream, sequence, 0), random: d.NewRandom(uint64(stream), sequence)}
	if stream == BulkStream {
		for i := range BulkEdgesPerTransaction {
			b.add(d.getBulkEdge(int(sequence-1)*BulkEdgesPerTransaction+i), false)
		}
		return b.writes
	}
	p := d.Profile
	var graphEventCount, documentEventCount int
	for range p.MinTransactionEvents + b.random.IntN(p.MaxTransactionEvents-p.MinTransactionEvents+1) {
		switch uniform := b.random.Float64(); {
		case uniform < featureEventShare:
			group := b.random.IntN(p.FeatureGroupCount)
			isDelete := group > 0 && group == p.FeatureGroupCount-1 && b.random.Float64() < featureDeleteShare
			b.add(NewKey(KindFeatures, d.drawWrittenCustomer(&b.random), group, 0), isDelete)
		case uniform < featureEventShare+documentEventShare:
			documentEventCount++
		default:
			graphEventCount++
		}
	}
	// A graph change belongs to a customer whose features change too, so that one answer can show half a transaction.
	featureWrites := b.writes
	for i := 0; graphEventCount > 0; i++ {
		customer := d.drawWrittenCustomer(&b.random)
		if i < len(featureWrites) {
			customer = featureWrites[i].Key.Index()
		}
		if graphEventCount >= 2 && b.random.IntN(4) != 0 {
			d.addLinkChange(&b, customer)
			graphEventCount -= 2
		} else {
			addGraphUpdate(&b, customer)
			graphEventCount--
		}
	}
	for range documentEventCount {
		b.add(NewKey(KindDocument, uint32(b.random.IntN(d.GetDocumentIDCount())), 0, 0), b.random.Float64() < retractionShare)
	}
	if p.OwnDocumentsPerCustomer > 0 && b.random.Float64() < ownDocumentShare {
		key := NewKey(KindOwnDocument, d.drawWrittenCustomer(&b.random), b.random.IntN(p.OwnDocumentsPerCustomer), 0)
		if key.Ordinal() < d.GetOwnDocumentIDCount(key.Index()) {
			b.add(key, b.random.Float64() < retractionShare)
		}
	}
	if d.hasLines() && b.random.Float64() < lineMoveShare {
		// The lines that are read most often also move most often.
		b.add(NewKey(KindLine, d.GetRankedCustomer(d.readRanks.drawRank(&b.random)), 0, 0), false)
	}
	return b.writes
}

func (d *Dataset) drawWrittenCustomer(random *Random) uint32 {
	return d.GetRankedCustomer(d.writeRanks.drawRank(random))
}

// addGraphUpdate adds one write to a node or edge that always exists.
func addGraphUpdate(b *transactionBuilder, customer uint32) {
	kind := KindCustomer + Kind(b.random.IntN(int(KindDeviceEdge-KindCustomer)+1))
	b.add(NewKey(kind, customer, 0, 0), false)
}

// addLinkChange adds two writes that show or hide an optional contract or device. It shows it with the
// probability of the initial load, so the size of walks is stationary.
func (d *Dataset) addLinkChange(b *transactionBuilder, customer uint32) {
	node := NewKey(KindContract, customer, 1, 0)
	if b.random.IntN(3) != 0 {
		contract := b.random.IntN(MaxContractCount)
		node = NewKey(KindDevice, customer, contract, 1+b.random.IntN(d.GetMaxDeviceCount(customer, contract)-1))
	}
	deleteMask := 0
	if b.random.Float64() >= d.getPresenceShare(node) {
		deleteMask = 1 + b.random.IntN(3)
	}
	b.add(node, deleteMask&1 != 0)
	b.add(node.GetEdge(), deleteMask&2 != 0)
}

// bulkEdgeShapes are the edges of customer 0 that bulk loads write. Live events write the same keys.
var bulkEdgeShapes = [...]Key{
	NewKey(KindDeviceEdge, 0, 0, 1), NewKey(KindContractEdge, 0, 1, 0), NewKey(KindDeviceEdge, 0, 0, 0),
	NewKey(KindContractEdge, 0, 0, 0), NewKey(KindDeviceEdge, 0, 1, 0), NewKey(KindDeviceEdge, 0, 1, 1),
}

// GetBulkEdgeCount returns the number of distinct bulk edges.
func (d *Dataset) GetBulkEdgeCount() int { return len(bulkEdgeShapes) * d.Profile.CustomerCount }

func (d *Dataset) getBulkEdge(index int) Key {
	index %= d.GetBulkEdgeCount()
	return bulkEdgeShapes[index/d.Profile.CustomerCount] | NewKey(0, uint32(index%d.Profile.CustomerCount), 0, 0)
}

// Backfill is a graph backfill of the first ChunkCount × BulkEdgesPerTransaction bulk edges.
type Backfill struct {
	BeginGeneration uint64
	ChunkCount      int
	// EndGeneration is 0 until every chunk is known to be bound to a generation.
	EndGeneration uint64
}

// GetStamp returns the stamp of the backfill's edges.
func (b Backfill) GetStamp() Stamp { return newStamp(backfillStream, b.BeginGeneration, 0) }

// GenerateChunk returns the writes of a chunk, numbered from 1.
func (d *Dataset) GenerateChunk(backfill Backfill, sequence uint64) []Write {
	writes := d.GenerateTransaction(nil, BulkStream, sequence)
	for i := range writes {
		writes[i].Stamp = backfill.GetStamp()
	}
	return writes
}

// FindChunk returns the sequence number of the chunk that writes key, or 0.
func (d *Dataset) FindChunk(backfill Backfill, key Key) int {
	for i, shape := range bulkEdgeShapes {
		sequence := (i*d.Profile.CustomerCount+int(key.Index()))/BulkEdgesPerTransaction + 1
		if key == shape|NewKey(0, key.Index(), 0, 0) && sequence <= backfill.ChunkCount {
			return sequence
		}
	}
	return 0
}

// AppendInitialCustomer appends the writes that load one customer.
func (d *Dataset) AppendInitialCustomer(writes []Write, customer uint32) []Write {
	for group := range d.Profile.FeatureGroupCount {
		writes = append(writes, Write{Key: NewKey(KindFeatures, customer, group, 0)})
	}
	writes = append(writes, Write{Key: NewKey(KindCustomer, customer, 0, 0)})
	if d.hasLines() {
		writes = append(writes, Write{Key: NewKey(KindLine, customer, 0, 0)})
	}
	for ordinal := range d.GetOwnDocumentIDCount(customer) {
		writes = append(writes, Write{Key: NewKey(KindOwnDocument, customer, ordinal, 0)})
	}
	appendLink := func(node Key) {
		if !d.GetInitialStamp(node).IsDelete() {
			writes = append(writes, Write{Key: node}, Write{Key: node.GetEdge()})
		}
	}
	for contract := range MaxContractCount {
		appendLink(NewKey(KindContract, customer, contract, 0))
		// The devices of an absent contract are loaded too; they appear when a live event adds the contract.
		for device := range d.GetMaxDeviceCount(customer, contract) {
			appendLink(NewKey(KindDevice, customer, contract, device))
		}
	}
	return writes
}
