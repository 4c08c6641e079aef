package replication

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bilmora/genpin/internal/replication/replicationpb"
	"github.com/bilmora/genpin/internal/wal"
)

// A group's directory holds a write-ahead log with all entries, votes and snapshots, and a
// checkpoint of the index over it, so that a start replays only the records after the last snapshot.
const (
	logDirectoryName   = "log"
	checkpointFileName = "checkpoint"
	// quarantineSuffix renames the directory of a corrupt log until recovery has replaced it.
	quarantineSuffix = ".corrupt"
	// keptLogSuffix and a term rename a quarantined log that recovery may not have replaced in full. Only an operator removes it.
	keptLogSuffix = ".kept-"
	// extentBytes is the granularity of the index, and so the most that a read fetches in vain.
	extentBytes = 256 << 10
	// seekPointBytes is the granularity of an extent's seek points, which its first partial read records for the later ones.
	seekPointBytes = 8 << 10
)

type recordKind byte

const (
	recordEntry     recordKind = iota + 1
	recordHardState            // index holds the vote
	recordSnapshot             // a snapshot of this log
	recordReset                // a peer's snapshot, which replaces this log
	recordCommitPoint
	recordConfigurationEntry // an entry of configurationType
	recordBaseConfiguration  // the configuration of the recordReset that follows, or of a log without entries
)

const recordPrefixBytes = 17

// record is encoded as kind (1 byte), term and index (8 bytes each, little-endian), and data.
type record struct {
	kind recordKind
	id   entryID
	data []byte
}

func (r record) isEntry() bool { return r.kind == recordEntry || r.kind == recordConfigurationEntry }

func decodeRecord(encoded []byte) (record, bool) {
	if len(encoded) < recordPrefixBytes {
		return record{}, false
	}
	id := entryID{binary.LittleEndian.Uint64(encoded[1:]), binary.LittleEndian.Uint64(encoded[9:])}
	return record{recordKind(encoded[0]), id, encoded[recordPrefixBytes:]}, true
}

// extent is a run of consecutive entries with no truncation or snapshot among their records.
type extent struct {
	firstIndex, lastIndex       uint64
	firstPosition, lastPosition wal.Position
	bytes                       uint64
	// seekPoints ascend, and exist only in memory, once a read has needed a part of the extent. The slice is immutable.
	seekPoints []seekPoint
}

// seekPoint is the position of an entry inside an extent.
type seekPoint struct {
	index    uint64
	position wal.Position
}

type storedSnapshot struct {
	index    uint64
	position wal.Position
}

type diskConfig struct {
	fs        vfs.FS
	directory string
	// members is membership.View.ListFounders.
	members      []string
	segmentBytes int
}

// disk is a member's durable state. One goroutine calls write; any may read.
type disk struct {
	diskConfig
	log *wal.Log
	// boundaries is nil if the group has none.
	boundaries BoundaryRecognizer
	// isDamaged is true if a quarantined directory existed at openDisk.
	isDamaged bool
	// damagedTerm is a lower bound of the quarantined log's term.
	damagedTerm uint64
	// trimmedTerms is stored in the checkpoint only. It belongs to the writer, as do the configurations.
	trimmedTerms   termIndex
	configurations configurationIndex
	// resetConfiguration is the latest recordBaseConfiguration. Release 1f8b8a7 wrote none, and had only the founders.
	resetConfiguration configuration
	// retainedPosition is the lowest position that the durable checkpoint refers to.
	retainedPosition atomic.Uint64

	// mutex guards the index, which covers only synced records. It is never held during I/O.
	mutex     sync.Mutex
	hardState hardState
	committed entryID
	terms     termIndex
	extents   []extent
	snapshots []storedSnapshot
	// isExtentOpen is true if the next entry may join the last extent.
	isExtentOpen bool
}

func openDisk(config diskConfig) (*disk, error) {
	d := &disk{diskConfig: config, terms: termIndex{{}}, resetConfiguration: newFoundingConfiguration(config.members)}
	d.configurations = configurationIndex{d.resetConfiguration}
	if err := wal.CreateDirectory(d.fs, d.directory); err != nil {
		return nil, err
	}
	var err error
	if d.isDamaged, err = checkExists(d.fs, d.directory+quarantineSuffix); err != nil {
		return nil, err
	}
	if d.isDamaged {
		d.damagedTerm = d.readDamagedTerm()
	}
	replayFrom, err := d.loadCheckpoint()
	if err != nil {
		return nil, err
	}
	checkpointRetained := d.findRetainedPosition()
	options := wal.Options{SegmentBytes: d.segmentBytes, ReplayFrom: replayFrom}
	d.log, err = wal.Open(d.fs, d.fs.PathJoin(d.directory, logDirectoryName), options, func(position wal.Position, encoded []byte) error {
		decoded, _ := decodeRecord(encoded)
		return d.indexRecord(position, decoded)
	})
	if err != nil {
		return nil, err
	}
	// The log cannot tell a lost first segment from a removed one, and later reads would take it for trimming.
	if retained := d.findRetainedPosition(); retained != 0 {
		if _, err = d.log.Read(retained); errors.Is(err, wal.ErrRemoved) {
			err = d.newCorruptionError("the oldest segment that the checkpoint refers to is missing")
		}
		// An earlier run may have ended between a trim or a reset and the removal of the segments.
		if err == nil && retained != checkpointRetained {
			err = d.saveCheckpoint(d.log.GetEndPosition())
		}
		if err != nil {
			return nil, errors.Join(err, d.log.Close())
		}
		d.retainedPosition.Store(uint64(retained))
	}
	return d, nil
}

// readDamagedTerm returns the term in the checkpoint of the quarantined directory, or 0 if that is unreadable.
func (d *disk) readDamagedTerm() uint64 {
	var checkpoint replicationpb.ReplicationCheckpoint
	data, err := wal.ReadFile(d.fs, d.fs.PathJoin(d.directory+quarantineSuffix, checkpointFileName))
	if err != nil || checkpoint.UnmarshalVT(data) != nil {
		return 0
	}
	return checkpoint.Term
}

func checkExists(fs vfs.FS, path string) (bool, error) {
	_, err := fs.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// quarantineDisk moves a corrupt directory aside, so that the next openDisk starts empty. If an
// earlier one is still there, that one is kept: this directory holds only a partial copy.
func quarantineDisk(config diskConfig) error {
	fs, quarantine := config.fs, config.directory+quarantineSuffix
	exists, err := checkExists(fs, quarantine)
	switch {
	case err != nil:
	case exists:
		err = fs.RemoveAll(config.directory)
	default:
		err = fs.Rename(config.directory, quarantine)
	}
	if err != nil {
		return err
	}
	return wal.SyncDirectory(fs, fs.PathDir(config.directory))
}

func (d *disk) newCorruptionError(format string, arguments ...any) error {
	return &wal.CorruptionError{Path: d.directory, Reason: fmt.Sprintf(format, arguments...)}
}

// newMemoryLog returns the view of the log that a new member starts from.
func (d *disk) newMemoryLog() *memoryLog {
	log := &memoryLog{terms: slices.Clone(d.terms), hardState: d.hardState, findChunkEnd: d.findChunkEnd}
	log.configurations = slices.Clone(d.configurations)
	log.trimmedTerms, log.committed = d.trimmedTerms.getPrefix(d.terms.getBase()), d.committed
	if d.committed.index == 0 && GetEpoch(d.terms.getLast().term) == 0 {
		log.committed = inferCommitPoint(d.terms)
	}
	for _, stored := range d.snapshots {
		log.snapshotIndexes = append(log.snapshotIndexes, stored.index)
	}
	return log
}

func (d *disk) indexRecord(position wal.Position, r record) error {
	var err error
	switch {
	case r.kind == recordHardState:
		d.hardState = hardState{term: r.id.term, vote: r.id.index}
	case r.kind == recordCommitPoint:
		d.committed = r.id
	case r.kind == recordEntry && d.terms.canAppend(r.id.index):
		d.indexEntry(position, r)
		err = d.configurations.appendEntry(r.id, nil)
	case r.kind == recordConfigurationEntry && d.terms.canAppend(r.id.index):
		d.indexEntry(position, r)
		err = d.configurations.appendEntry(r.id, r.data)
	case r.kind == recordBaseConfiguration:
		if d.resetConfiguration, err = unmarshalConfiguration(r.data); d.resetConfiguration.id.index == 0 {
			d.configurations[0] = d.resetConfiguration
		}
	case r.kind == recordSnapshot && d.terms.contains(r.id):
		d.snapshots, d.isExtentOpen = append(d.snapshots, storedSnapshot{r.id.index, position}), false
	case r.kind == recordReset:
		d.terms, d.extents, d.isExtentOpen = termIndex{r.id}, nil, false
		d.snapshots = []storedSnapshot{{r.id.index, position}}
		d.configurations = configurationIndex{d.resetConfiguration}
	default:
		return d.newCorruptionError("record of kind %d with index %d does not fit the log (%d, %d]",
			r.kind, r.id.index, d.terms.getBase().index, d.terms.getLast().index)
	}
	if err != nil {
		return d.newCorruptionError("record of kind %d with index %d: %v", r.kind, r.id.index, err)
	}
	return nil
}

func (d *disk) indexEntry(position wal.Position, r record) {
	if r.id.index <= d.terms.getLast().index {
		d.extents, d.isExtentOpen = d.extents[:d.findExtent(r.id.index)+1], false
		if last := &d.extents[len(d.extents)-1]; last.firstIndex < r.id.index {
			last.lastIndex = r.id.index - 1
		} else {
			d.extents = d.extents[:len(d.extents)-1]
		}
	}
	d.terms.appendEntry(r.id)
	size := uint64(recordPrefixBytes + len(r.data))
	if !d.isExtentOpen || position.IsSegmentStart() || d.extents[len(d.extents)-1].bytes+size > extentBytes {
		d.extents, d.isExtentOpen = append(d.extents, extent{firstIndex: r.id.index, firstPosition: position}), true
	}
	last := &d.extents[len(d.extents)-1]
	last.lastIndex, last.lastPosition, last.bytes = r.id.index, position, last.bytes+size
}

// write makes requests durable, in order and with one fdatasync.
func (d *disk) write(requests []writeRequest) error {
	if slices.ContainsFunc(requests, func(r writeRequest) bool { return r.removesDamagedLog }) {
		if err := d.fs.RemoveAll(d.fs.PathJoin(d.directory+quarantineSuffix, logDirectoryName)); err != nil {
			return err
		}
	}
	if err := d.updateTrimmedTerms(requests); err != nil {
		return err
	}
	var records []record
	var trimIndex uint64
	var needsCheckpoint, endsRecovery bool
	for _, request := range requests {
		records = request.appendRecords(records)
		trimIndex = max(trimIndex, request.trimIndex)
		needsCheckpoint = needsCheckpoint || request.reset != nil || request.snapshot != nil || request.trimIndex != 0
		endsRecovery = endsRecovery || request.endsRecovery
	}
	if err := d.writeRecords(records); err != nil {
		return err
	}
	if needsCheckpoint {
		retained := d.trimIndex(trimIndex)
		if err := d.saveCheckpoint(d.log.GetEndPosition()); err != nil {
			return err
		}
		d.retainedPosition.Store(uint64(retained))
	}
	if !endsRecovery || !d.isDamaged {
		return nil
	}
	var err error
	if slices.ContainsFunc(requests, func(r writeRequest) bool { return r.keepsDamagedLog }) {
		err = d.fs.Rename(d.directory+quarantineSuffix, fmt.Sprint(d.directory, keptLogSuffix, d.hardState.term))
	} else {
		err = d.fs.RemoveAll(d.directory + quarantineSuffix)
	}
	if err != nil {
		return err
	}
	return wal.SyncDirectory(d.fs, d.fs.PathDir(d.directory))
}

// updateTrimmedTerms makes the terms before a peer's snapshot durable ahead of the snapshot, which a replay applies without a checkpoint.
func (d *disk) updateTrimmedTerms(requests []writeRequest) error {
	hasReset := false
	for _, request := range requests {
		if request.trimmedTerms != nil {
			d.trimmedTerms = request.trimmedTerms
		}
		hasReset = hasReset || request.reset != nil
	}
	if !hasReset {
		return nil
	}
	return d.saveCheckpoint(d.log.GetEndPosition())
}

// removeSegments frees the space of trimmed entries. That can take seconds, so it may run beside write.
func (d *disk) removeSegments() error {
	return d.log.RemoveBefore(wal.Position(d.retainedPosition.Load()))
}

func (d *disk) writeRecords(records []record) (err error) {
	positions := make([]wal.Position, len(records))
	prefix := make([]byte, recordPrefixBytes)
	for i, r := range records {
		if d.beginsSegment(r) {
			if err := d.log.BeginSegment(); err != nil {
				return err
			}
		}
		prefix[0] = byte(r.kind)
		binary.LittleEndian.PutUint64(prefix[1:], r.id.term)
		binary.LittleEndian.PutUint64(prefix[9:], r.id.index)
		if positions[i], err = d.log.Append(prefix, r.data); err != nil {
			return err
		}
	}
	if err := d.log.Sync(); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for i, r := range records {
		if err := d.indexRecord(positions[i], r); err != nil {
			return err
		}
	}
	return nil
}

// trimIndex drops what precedes the snapshot at index, if that is above the base, and returns the
// lowest position that is still needed.
func (d *disk) trimIndex(index uint64) wal.Position {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if index > d.terms.getBase().index {
		d.terms.trim(index)
		d.configurations.trim(index)
		d.extents = slices.Delete(d.extents, 0, d.findExtent(index+1))
		d.snapshots = slices.DeleteFunc(d.snapshots, func(s storedSnapshot) bool { return s.index < index })
	}
	return d.findRetainedPosition()
}

// findRetainedPosition returns the lowest position in the index, or 0 if the index is empty.
func (d *disk) findRetainedPosition() (position wal.Position) {
	if len(d.snapshots) > 0 {
		position = d.snapshots[0].position
	}
	if len(d.extents) > 0 && (position == 0 || d.extents[0].firstPosition < position) {
		position = d.extents[0].firstPosition
	}
	return position
}

func (d *disk) saveCheckpoint(replayFrom wal.Position) error {
	checkpoint := &replicationpb.ReplicationCheckpoint{
		Members: d.members, ReplayPosition: uint64(replayFrom),
		Term: d.hardState.term, Vote: d.hardState.vote, TermEnds: encodeTerms(d.terms),
		Committed: encodeEntryID(d.committed), TrimmedTermEnds: encodeTerms(d.trimmedTerms),
	}
	for _, stored := range d.configurations {
		checkpoint.Configurations = append(checkpoint.Configurations, stored.encode())
	}
	d.mutex.Lock() // Readers add seek points to the extents.
	for _, e := range d.extents {
		checkpoint.Extents = append(checkpoint.Extents, &replicationpb.ReplicationCheckpoint_Extent{
			FirstIndex: e.firstIndex, LastIndex: e.lastIndex,
			FirstPosition: uint64(e.firstPosition), LastPosition: uint64(e.lastPosition), Bytes: e.bytes,
		})
	}
	d.mutex.Unlock()
	for _, s := range d.snapshots {
		checkpoint.Snapshots = append(checkpoint.Snapshots, &replicationpb.ReplicationCheckpoint_Snapshot{Index: s.index, Position: uint64(s.position)})
	}
	data, err := checkpoint.MarshalVT()
	if err != nil {
		return err
	}
	return wal.WriteFile(d.fs, d.fs.PathJoin(d.directory, checkpointFileName), data)
}

// isLogEmpty reports whether the write-ahead log opens, and has no record.
func (d *disk) isLogEmpty() bool {
	options := wal.Options{SegmentBytes: d.segmentBytes}
	log, err := wal.Open(d.fs, d.fs.PathJoin(d.directory, logDirectoryName), options, func(wal.Position, []byte) error { return errEndScan })
	return err == nil && log.Close() == nil
}

// loadCheckpoint creates the first checkpoint if the directory is new.
func (d *disk) loadCheckpoint() (replayFrom wal.Position, err error) {
	data, err := wal.ReadFile(d.fs, d.fs.PathJoin(d.directory, checkpointFileName))
	if errors.Is(err, os.ErrNotExist) {
		if hasLog, err := checkExists(d.fs, d.fs.PathJoin(d.directory, logDirectoryName)); err != nil {
			return 0, err
		} else if hasLog {
			return 0, d.newCorruptionError("the checkpoint file is missing")
		}
		return 0, d.saveCheckpoint(0)
	} else if err != nil {
		return 0, err
	}
	var checkpoint replicationpb.ReplicationCheckpoint
	if checkpoint.UnmarshalVT(data) != nil || len(checkpoint.TermEnds) == 0 {
		return 0, d.newCorruptionError("the checkpoint file cannot be decoded")
	}
	if !slices.Equal(checkpoint.Members, d.members) {
		// A joining member may learn the founders only after its first start.
		if checkpoint.ReplayPosition == 0 && d.isLogEmpty() {
			return 0, d.saveCheckpoint(0)
		}
		return 0, fmt.Errorf("%s was created for members %q, but the configuration has %q; "+
			"put the list back, and change it with genpin member", d.directory, checkpoint.Members, d.members)
	}
	d.hardState, d.terms = hardState{checkpoint.Term, checkpoint.Vote}, decodeTerms(checkpoint.TermEnds)
	d.committed, d.trimmedTerms = decodeEntryID(checkpoint.Committed), decodeTerms(checkpoint.TrimmedTermEnds)
	for index, encoded := range checkpoint.Configurations {
		stored, err := decodeConfiguration(encoded)
		if err != nil {
			return 0, d.newCorruptionError("the checkpoint file: %v", err)
		}
		d.configurations = append(d.configurations[:index], stored)
	}
	for _, e := range checkpoint.Extents {
		d.extents = append(d.extents, extent{e.FirstIndex, e.LastIndex, wal.Position(e.FirstPosition), wal.Position(e.LastPosition), e.Bytes, nil})
	}
	for _, s := range checkpoint.Snapshots {
		d.snapshots = append(d.snapshots, storedSnapshot{s.Index, wal.Position(s.Position)})
	}
	return wal.Position(checkpoint.ReplayPosition), nil
}
