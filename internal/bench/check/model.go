package check

import (
	"cmp"
	"slices"
	"sync"

	"github.com/bilmora/genpin/internal/bench/source"
)

// uncertainWrite is a write whose generation is only known to be in (floor, ceiling]. If ceiling is
// UnknownGeneration, it may not have been applied at all.
type uncertainWrite struct {
	stamp          source.Stamp
	floor, ceiling uint64
}

// chunkState is what answers have shown of a backfill chunk, whose generation no receipt states.
type chunkState struct {
	generation    uint64
	absentThrough uint64
}

type backfillState struct {
	source.Backfill
	mutex  sync.Mutex
	chunks []chunkState
}

// model is the source at every generation in [floor, applied]. Readers may run concurrently, but not with apply.
type model struct {
	dataset        *source.Dataset
	floor, applied uint64
	// documents is never discarded, because the sampled searches are checked after the load.
	rows, documents *versionStore
	uncertainWrites map[source.Key][]uncertainWrite
	backfills       []*backfillState
	// waitingReceipts are above the frontier.
	waitingReceipts []Receipt
	// lastReceipts has the latest applied receipt of each partition.
	lastReceipts map[uint32]Receipt
	writes       []source.Write
}

func (m *model) getVersionStore(key source.Key) *versionStore {
	if key.Kind() == source.KindDocument {
		return m.documents
	}
	return m.rows
}

// findVersion returns the version of key at generation, ignoring uncertain writes and backfills.
func (m *model) findVersion(key source.Key, generation uint64) version {
	if found, exists := m.getVersionStore(key).find(key, generation); exists {
		return found
	}
	return version{stamp: m.dataset.GetInitialStamp(key)}
}

func (m *model) forEachWrite(receipt Receipt, visit func(source.Write)) {
	for i := range uint64(receipt.Count) {
		m.writes = m.dataset.GenerateTransaction(m.writes, receipt.Stream, receipt.Sequence+i)
		for _, write := range m.writes {
			visit(write)
		}
	}
}

// apply advances the model to update.Frontier, in the order (generation, partition, offset, sequence).
func (m *model) apply(update Update, violations *violationLog) {
	for _, backfill := range update.Backfills {
		if count := len(m.backfills); count > 0 && m.backfills[count-1].BeginGeneration == backfill.BeginGeneration {
			m.backfills[count-1].Backfill = backfill
		} else {
			m.backfills = append(m.backfills, &backfillState{Backfill: backfill, chunks: make([]chunkState, backfill.ChunkCount+1)})
		}
	}
	for _, receipt := range update.Receipts {
		if !receipt.IsUpperBound {
			m.waitingReceipts = append(m.waitingReceipts, receipt)
			continue
		}
		m.forEachWrite(receipt, func(write source.Write) {
			m.uncertainWrites[write.Key] = append(m.uncertainWrites[write.Key], uncertainWrite{write.Stamp, receipt.Floor, receipt.Generation})
		})
	}
	if update.Frontier <= m.applied {
		return
	}
	slices.SortFunc(m.waitingReceipts, func(a, b Receipt) int {
		return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Partition, b.Partition),
			cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.Sequence, b.Sequence))
	})
	appliedCount := 0
	for _, receipt := range m.waitingReceipts {
		if receipt.Generation > update.Frontier {
			break
		}
		m.checkSourceOrder(receipt, violations)
		// A receipt at or below the applied generation was reported as a violation; history must stay ordered.
		generation := max(receipt.Generation, m.applied)
		m.forEachWrite(receipt, func(write source.Write) {
			m.getVersionStore(write.Key).add(write.Key, version{generation, write.Stamp})
		})
		appliedCount++
	}
	m.waitingReceipts, m.applied = slices.Delete(m.waitingReceipts, 0, appliedCount), update.Frontier
}

// checkSourceOrder checks that a partition's offsets grow with its generations and its streams' sequences.
func (m *model) checkSourceOrder(receipt Receipt, violations *violationLog) {
	last, exists := m.lastReceipts[receipt.Partition]
	m.lastReceipts[receipt.Partition] = receipt
	isSameRequest := receipt.Offset == last.Offset && receipt.Stream == last.Stream && receipt.Generation == last.Generation
	if exists && (receipt.Offset <= last.Offset && !isSameRequest || receipt.Stream == last.Stream && receipt.Sequence < last.Sequence) {
		violations.add("P1", "partition %d is out of source order: %+v follows %+v", receipt.Partition, receipt, last)
	}
}
