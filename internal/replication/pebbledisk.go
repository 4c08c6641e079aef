package replication

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// logStorage is a member's durable state, in segment files or in Pebble.
type logStorage interface {
	newMemoryLog() *memoryLog
	write(requests []writeRequest) error
	loadEntries(entries []*raftpb.Entry) ([]*raftpb.Entry, error)
	loadSnapshot(index uint64) (snapshot, error)
	getLogBytes() uint64
	// getTrimMark changes when removeSegments has work to do.
	getTrimMark() uint64
	removeSegments() error
	close()
}

func (d *disk) getTrimMark() uint64 { return d.retainedPosition.Load() }
func (d *disk) close()              { _ = d.log.Close() }

func (g *Group) openLogStorage(config diskConfig) (storage logStorage, isDamaged bool, err error) {
	if g.host.database != nil {
		storage, err = openPebbleDisk(g.host.database, g.config.Name, g.host.voters)
		return storage, false, err
	}
	d, err := openDisk(config)
	return d, err == nil && d.isDamaged, err
}

// openPebble tunes for a log: large memtables, no compression, and values separated from the keys,
// so that compactions do not rewrite them.
func openPebble(config HostConfig) (*pebble.DB, error) {
	options := &pebble.Options{
		FS: config.FS, FormatMajorVersion: pebble.FormatNewest, Logger: newRaftLogger(config.Logger),
		MemTableSize: 64 << 20, MemTableStopWritesThreshold: 4, L0StopWritesThreshold: 1000,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.EnableColumnarBlocks = func() bool { return true }
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 1024, MaxBlobReferenceDepth: 10, TargetGarbageRatio: 1}
	}
	return pebble.Open(config.Directory, options)
}

// pebbleDisk stores one group under the keys (name, 0, kind, index). The value of an entry or
// snapshot is its term and data; the hard state's is a ReplicationCheckpoint without positions.
type pebbleDisk struct {
	database *pebble.DB
	name     string
	voters   []uint64

	hardState         hardState
	terms             termIndex
	snapshotIndexes   []uint64
	averageEntryBytes atomic.Uint64
}

func openPebbleDisk(database *pebble.DB, name string, voters []uint64) (*pebbleDisk, error) {
	d := &pebbleDisk{database: database, name: name, voters: voters, terms: termIndex{{}}}
	d.averageEntryBytes.Store(maxChunkBytes)
	value, closer, err := database.Get(d.makeKey(recordHardState, 0))
	if errors.Is(err, pebble.ErrNotFound) {
		return d, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	var state genpinv1.ReplicationCheckpoint
	if err := state.UnmarshalVT(value); err != nil {
		return nil, err
	}
	d.hardState, d.terms = hardState{state.Term, state.Vote}, decodeTerms(state.TermEnds)
	for _, s := range state.Snapshots {
		d.snapshotIndexes = append(d.snapshotIndexes, s.Index)
	}
	return d, nil
}

func (d *pebbleDisk) makeKey(kind recordKind, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append([]byte(d.name), 0, byte(kind)), index)
}

func (d *pebbleDisk) newMemoryLog() *memoryLog {
	return &memoryLog{
		terms: slices.Clone(d.terms), hardState: d.hardState, snapshotIndexes: slices.Clone(d.snapshotIndexes), voters: d.voters,
		findChunkEnd: func(first, maxBytes uint64) uint64 { return first + maxBytes/d.averageEntryBytes.Load() },
	}
}

func (d *pebbleDisk) write(requests []writeRequest) error {
	batch := d.database.NewBatch()
	defer batch.Close()
	var err error
	deleteBelow := func(entryIndex, snapshotIndex uint64) {
		err = errors.Join(err,
			batch.DeleteRange(d.makeKey(recordEntry, 0), d.makeKey(recordEntry, entryIndex), nil),
			batch.DeleteRange(d.makeKey(recordSnapshot, 0), d.makeKey(recordSnapshot, snapshotIndex), nil))
		d.snapshotIndexes = slices.DeleteFunc(d.snapshotIndexes, func(index uint64) bool { return index < snapshotIndex })
	}
	for _, request := range requests {
		for _, r := range request.appendRecords(nil) {
			switch r.kind {
			case recordHardState:
				d.hardState = hardState{r.id.term, r.id.index}
				continue
			case recordEntry:
				d.terms.appendEntry(r.id)
				d.averageEntryBytes.Store(uint64(len(r.data) + entryOverheadBytes))
			case recordReset:
				deleteBelow(math.MaxUint64, math.MaxUint64)
				d.terms, r.kind = termIndex{r.id}, recordSnapshot
				fallthrough
			case recordSnapshot:
				d.snapshotIndexes = append(d.snapshotIndexes, r.id.index)
			}
			key := d.makeKey(r.kind, r.id.index)
			operation := batch.SetDeferred(len(key), 8+len(r.data))
			copy(operation.Key, key)
			binary.LittleEndian.PutUint64(operation.Value, r.id.term)
			copy(operation.Value[8:], r.data)
			err = errors.Join(err, operation.Finish())
		}
		if request.trimIndex > d.terms.getBase().index {
			d.terms.trim(request.trimIndex)
			deleteBelow(request.trimIndex+1, request.trimIndex)
		}
	}
	if batch.Empty() && !slices.ContainsFunc(requests, func(r writeRequest) bool { return r.changesDisk() }) {
		return err
	}
	state := &genpinv1.ReplicationCheckpoint{Term: d.hardState.term, Vote: d.hardState.vote, TermEnds: encodeTerms(d.terms)}
	for _, index := range d.snapshotIndexes {
		state.Snapshots = append(state.Snapshots, &genpinv1.ReplicationCheckpoint_Snapshot{Index: index})
	}
	value, marshalErr := state.MarshalVT()
	if err = errors.Join(err, marshalErr, batch.Set(d.makeKey(recordHardState, 0), value, nil)); err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}

// loadRecords returns errStale unless count consecutive records exist from first on.
func (d *pebbleDisk) loadRecords(kind recordKind, first uint64, count int) ([]record, error) {
	iterator, err := d.database.NewIter(&pebble.IterOptions{LowerBound: d.makeKey(kind, first), UpperBound: d.makeKey(kind, first+uint64(count))})
	if err != nil {
		return nil, err
	}
	var records []record
	for iterator.First(); iterator.Valid(); iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			break
		}
		records = append(records, record{kind, entryID{binary.LittleEndian.Uint64(value), first + uint64(len(records))}, slices.Clone(value[8:])})
	}
	if err = iterator.Close(); err == nil && len(records) < count {
		err = errStale
	}
	return records, err
}

func (d *pebbleDisk) loadEntries(entries []*raftpb.Entry) ([]*raftpb.Entry, error) {
	count := 0
	for count < len(entries) && entries[count].GetType() == placeholderType {
		count++
	}
	if count == 0 {
		return entries, nil
	}
	records, err := d.loadRecords(recordEntry, entries[0].GetIndex(), count)
	if err != nil {
		return nil, err
	}
	loaded := slices.Clone(entries)
	for i, r := range records {
		if r.id != getEntryID(entries[i]) {
			return nil, errStale
		}
		loaded[i] = &raftpb.Entry{Term: entries[i].Term, Index: entries[i].Index, Data: r.data}
	}
	d.averageEntryBytes.Store(uint64(sumEntryBytes(loaded) / len(loaded)))
	return loaded, nil
}

func (d *pebbleDisk) loadSnapshot(index uint64) (snapshot, error) {
	records, err := d.loadRecords(recordSnapshot, index, 1)
	if err != nil {
		return snapshot{}, err
	}
	return snapshot{records[0].id, records[0].data}, nil
}

func (d *pebbleDisk) getLogBytes() uint64 {
	bytes, _ := d.database.EstimateDiskUsage(d.makeKey(recordEntry, 0), d.makeKey(recordEntry, math.MaxUint64))
	return bytes
}

func (d *pebbleDisk) getTrimMark() uint64   { return 0 }
func (d *pebbleDisk) removeSegments() error { return nil }
func (d *pebbleDisk) close()                {}
