package coordinator

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// record is both the replicated publication state and the command that changes it.
type record struct {
	historyID uint64
	published uint64
	floor     uint64
	// heldSpan is the announced generation of an unpublished CommitSpan, or 0. See holdSpan.
	heldSpan uint64
	// raftEpoch is the Raft epoch in which published was shown to be the highest ever. See isResuming.
	raftEpoch uint64
	// lineage is that of published. A command leaves it out if it is unchanged.
	lineage encodedLineage
	// lineage and sources precede the other fields in the encoding.
	sources sourceRecord
}

// A record of the first release has recordBytes. In one of release 1f8b8a7, obsolete data can follow fullRecordBytes.
const (
	recordBytes     = 24
	fullRecordBytes = 40
)

func (r record) encode() []byte {
	data := r.sources.appendEncoding(r.lineage.appendEncoding(make([]byte, 0, fullRecordBytes)))
	data = binary.LittleEndian.AppendUint64(data, r.historyID)
	data = binary.LittleEndian.AppendUint64(data, r.published)
	data = binary.LittleEndian.AppendUint64(data, r.floor)
	data = binary.LittleEndian.AppendUint64(data, r.heldSpan)
	return binary.LittleEndian.AppendUint64(data, r.raftEpoch)
}

func decodeRecord(data []byte) (record, error) {
	encodedEpochs, data, err := consumeLineage(data)
	if err != nil {
		return record{}, err
	}
	sources, data, err := consumeSourceRecord(data)
	if err != nil {
		return record{}, err
	}
	if len(data) != recordBytes && len(data) < fullRecordBytes {
		return record{}, fmt.Errorf("coordinator record has %d bytes, expected %d, or at least %d", len(data), recordBytes, fullRecordBytes)
	}
	decoded := record{
		historyID: binary.LittleEndian.Uint64(data),
		published: binary.LittleEndian.Uint64(data[8:]),
		floor:     binary.LittleEndian.Uint64(data[16:]),
		sources:   sources,
		lineage:   encodedEpochs,
	}
	if len(data) >= fullRecordBytes {
		decoded.heldSpan = binary.LittleEndian.Uint64(data[recordBytes:])
		decoded.raftEpoch = binary.LittleEndian.Uint64(data[recordBytes+8:])
	}
	return decoded, nil
}

// retentionResolution is how finely publication times are kept. Coarser times only delay the floor.
const retentionResolution = 50 * time.Millisecond

// timedGeneration is a generation with a reading of this process's monotonic clock.
type timedGeneration struct {
	generation uint64
	time       time.Duration
}

// stateMachine holds the replicated state. Beside the state, every member notes when it applied each
// publication, so that a new leader can go on raising the floor. A replay notes later times, which is safe,
// and the times that a restarted member copies from its peers correct them.
type stateMachine struct {
	getTime        func() time.Duration
	placement      atomic.Pointer[genpinv1.Placement]
	namedSnapshots atomic.Pointer[timedSnapshots]
	windows        atomic.Pointer[windows]

	mutex        sync.Mutex
	state        record
	publications []timedGeneration // above the floor, ascending
	// copied are the peers' times for the history copiedHistoryID, ascending in generation and in time.
	copied          []timedGeneration
	copiedHistoryID uint64
}

// Apply implements replication.StateMachine. The published generation and the floor never decrease.
func (l *stateMachine) Apply(_ uint64, data []byte) any {
	if bytes.HasPrefix(data, []byte(windowPrefix)) {
		_, err := l.applyWindows(data)
		return err
	}
	if bytes.HasPrefix(data, []byte(namedSnapshotsPrefix)) {
		_, err := l.applyNamedSnapshots(data)
		return err
	}
	placement, _, err := consumePlacement(data)
	if err != nil {
		return err
	}
	if placement != nil {
		return l.applyPlacement(placement)
	}
	command, err := decodeRecord(data)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.state.historyID != 0 && l.state.historyID != command.historyID {
		return fmt.Errorf("publication of history %x refused: the history is %x", command.historyID, l.state.historyID)
	}
	l.state.historyID = command.historyID
	l.state.sources = command.sources
	l.state.heldSpan = command.heldSpan
	l.state.raftEpoch = command.raftEpoch
	l.state.lineage = cmp.Or(command.lineage, l.state.lineage)
	if command.published > l.state.published {
		l.state.published = command.published
		publication := timedGeneration{command.published, l.getTime()}
		if last := len(l.publications) - 1; last >= 0 && l.publications[last].time/retentionResolution == publication.time/retentionResolution {
			l.publications = l.publications[:last]
		}
		l.publications = append(l.publications, publication)
	}
	l.state.floor = max(l.state.floor, min(command.floor, l.state.published))
	for len(l.publications) > 0 && l.publications[0].generation <= l.state.floor {
		l.publications = l.publications[1:]
	}
	for len(l.copied) > 0 && l.copied[0].generation <= l.state.floor {
		l.copied = l.copied[1:]
	}
	return nil
}

// Snapshot implements replication.StateMachine.
func (l *stateMachine) Snapshot() ([]byte, error) {
	encoded := l.getState().encode()
	if placement := l.getPlacement(); placement != nil {
		encoded = encodePlacement(placement, encoded)
	}
	if committed := l.getNamedSnapshots(); len(committed.list) > 0 || committed.version > 0 {
		encoded = encodeNamedSnapshots(committed, encoded)
	}
	if committed := l.getWindows(); committed.retention != 0 {
		encoded = encodeWindows(committed, encoded)
	}
	return encoded, nil
}

// Restore implements replication.StateMachine.
func (l *stateMachine) Restore(index uint64, snapshot []byte) error {
	snapshot, err := l.applyWindows(snapshot)
	if err != nil {
		return err
	}
	snapshot, err = l.applyNamedSnapshots(snapshot)
	if err != nil {
		return err
	}
	placement, encodedRecord, err := consumePlacement(snapshot)
	if err != nil {
		return err
	}
	l.placement.Store(placement)
	err, _ = l.Apply(index, encodedRecord).(error)
	return err
}

func (l *stateMachine) getState() record {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state
}

// computeFloor returns the newest generation that was published more than window before now: every
// older generation has been superseded for at least that long.
func (l *stateMachine) computeFloor(now, window time.Duration) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	floor := l.state.floor
	for _, publications := range [][]timedGeneration{l.publications, l.getCopiedPublications()} {
		for _, publication := range publications {
			if now-publication.time <= window {
				break
			}
			floor = max(floor, min(publication.generation, l.state.published))
		}
	}
	return floor
}

// discardOldPublications keeps only the newest of the publications that are older than window and the committed one, which gives
// the same results of computeFloor. They would accumulate while a named snapshot holds the floor.
func (l *stateMachine) discardOldPublications(now, window time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.publications) > 1 && now-l.publications[1].time > max(window, l.getWindows().retention) {
		l.publications = l.publications[1:]
	}
}

func (l *stateMachine) getCopiedPublications() []timedGeneration {
	if l.copiedHistoryID != l.state.historyID {
		return nil
	}
	return l.copied
}

// listPublications returns, for each retained publication, the earliest known time by which it was committed.
func (l *stateMachine) listPublications() (historyID uint64, publications []timedGeneration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state.historyID, mergePublications(l.publications, l.getCopiedPublications())
}

// copyPublications adds the result of a peer's listPublications, converted to this process's clock.
func (l *stateMachine) copyPublications(historyID uint64, publications []timedGeneration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if historyID != l.copiedHistoryID {
		l.copiedHistoryID, l.copied = historyID, nil
	}
	l.copied = mergePublications(l.copied, publications)
}

// mergePublications leaves out each entry for which a generation at least as high has a time at least as early.
func mergePublications(first, second []timedGeneration) []timedGeneration {
	all := slices.Concat(first, second)
	slices.SortFunc(all, func(a, b timedGeneration) int {
		return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(b.generation, a.generation))
	})
	var merged []timedGeneration
	for _, publication := range all {
		if len(merged) == 0 || publication.generation > merged[len(merged)-1].generation {
			merged = append(merged, publication)
		}
	}
	return merged
}
