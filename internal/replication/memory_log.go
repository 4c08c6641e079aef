package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// entryOverheadBytes approximates the memory of an entry without its data.
	entryOverheadBytes = 160
	// maxCachedEntries is about 10 s of a group's log. With a bound on bytes alone, the cache of a group with small
	// entries grows for many minutes, and holds entries that no member will ask for.
	maxCachedEntries = 1024
	// maxChunkBytes bounds one read of the log, unless a single entry is larger.
	maxChunkBytes = 4 << 20
)

// placeholderType marks an entry whose data is only on disk. Raft passes it on like any other, and
// disk.loadEntries replaces it outside the group's lock, so Raft never waits for a read.
const placeholderType = raftpb.EntryType(100)

type hardState struct{ term, vote uint64 }

// snapshot is the encoded state machine after the entry id.
type snapshot struct {
	id   entryID
	data []byte
}

// memoryLog is the log as it will be once the queued writes are complete: every entry's term, and
// the data of the newest entries. It implements raft.Storage and does no I/O.
type memoryLog struct {
	terms          termIndex
	hardState      hardState
	configurations configurationIndex
	// ownID is the member that has this log.
	ownID uint64
	// trimmedTerms ends with the base of terms, and committed is the commit point (log_identity.go).
	trimmedTerms termIndex
	committed    entryID
	// snapshotIndexes lists the durable snapshots at or above the base, in ascending order.
	snapshotIndexes []uint64

	// cache is a suffix of the log that includes every entry that is not yet written.
	cache      []cachedEntry
	cacheBytes int
	// findChunkEnd returns the last index of about maxBytes of written entries from first on.
	findChunkEnd func(first, maxBytes uint64) uint64
}

type cachedEntry struct {
	entry       *raftpb.Entry
	writeNumber uint64
}

func getEntryID(entry *raftpb.Entry) entryID { return entryID{entry.GetTerm(), entry.GetIndex()} }
func getEntryBytes(entry *raftpb.Entry) int  { return len(entry.Data) + entryOverheadBytes }

func sumEntryBytes(entries []*raftpb.Entry) (total int) {
	for _, entry := range entries {
		total += getEntryBytes(entry)
	}
	return total
}

func (l *memoryLog) getFirstCachedIndex() uint64 {
	return l.terms.getLast().index + 1 - uint64(len(l.cache))
}

// getNewestSnapshotIndex returns an index that is known to be committed.
func (l *memoryLog) getNewestSnapshotIndex() uint64 {
	if len(l.snapshotIndexes) == 0 {
		return l.terms.getBase().index
	}
	return l.snapshotIndexes[len(l.snapshotIndexes)-1]
}

// getInitialCommitIndex returns the commit index with which Raft starts.
func (l *memoryLog) getInitialCommitIndex() uint64 {
	return max(l.getNewestSnapshotIndex(), l.configurations.getCommitFloor())
}

func (l *memoryLog) getInitialVoters() memberSet {
	return l.configurations[l.configurations.find(l.getInitialCommitIndex())].voters
}

func (l *memoryLog) appendEntry(entry *raftpb.Entry, writeNumber uint64) {
	for last := len(l.cache) - 1; last >= 0 && l.cache[last].entry.GetIndex() >= entry.GetIndex(); last-- {
		l.cacheBytes -= getEntryBytes(l.cache[last].entry)
		l.cache = l.cache[:last]
	}
	l.terms.appendEntry(getEntryID(entry))
	_ = l.configurations.appendEntry(getEntryID(entry), getConfigurationData(entry)) // decodeMessage has checked the data.
	l.cache = append(l.cache, cachedEntry{entry, writeNumber})
	l.cacheBytes += getEntryBytes(entry)
}

func (l *memoryLog) reset(base entryID) {
	l.terms, l.snapshotIndexes, l.cache, l.cacheBytes = termIndex{base}, nil, nil, 0
}

// evictEntries drops written entries from the cache, keeping at least retainedBytes.
func (l *memoryLog) evictEntries(completedWrites uint64, retainedBytes int) {
	for len(l.cache) > 0 && l.cache[0].writeNumber <= completedWrites {
		oldest := l.cache[0].entry
		remainingBytes := l.cacheBytes - getEntryBytes(oldest)
		if remainingBytes < retainedBytes && len(l.cache) <= maxCachedEntries && oldest.GetIndex() > l.terms.getBase().index {
			return
		}
		l.cache[0] = cachedEntry{}
		l.cache, l.cacheBytes = l.cache[1:], remainingBytes
	}
}

// Entries returns either cached entries or placeholders for a prefix of [low, high).
func (l *memoryLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= l.terms.getBase().index {
		return nil, raft.ErrCompacted
	}
	if high > l.terms.getLast().index+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	firstCached := l.getFirstCachedIndex()
	if low < firstCached {
		high = min(high, firstCached, l.findChunkEnd(low, min(maxBytes, maxChunkBytes))+1)
		for index := low; index < high; index++ {
			id, _ := l.terms.getID(index)
			entries = append(entries, &raftpb.Entry{Term: &id.term, Index: &id.index, Type: placeholderType.Enum()})
		}
		return entries, nil
	}
	var totalBytes uint64
	for _, cached := range l.cache[low-firstCached : high-firstCached] {
		entries = append(entries, cached.entry)
		if totalBytes += uint64(len(cached.entry.Data)); totalBytes >= maxBytes {
			break
		}
	}
	return entries, nil
}

// InitialState has a commit index that covers every configuration which a later one shows to be committed. A
// configuration takes effect at its commit, so with the snapshot's index alone the member would campaign among voters
// that are more than one change out of date, and whose majorities need not intersect the current ones.
func (l *memoryLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := &raftpb.HardState{Term: new(l.hardState.term), Vote: new(l.hardState.vote), Commit: new(l.getInitialCommitIndex())}
	return state, newConfState(l.getInitialVoters(), l.ownID), nil
}

func (l *memoryLog) Term(index uint64) (uint64, error) {
	if id, found := l.terms.getID(index); found {
		return id.term, nil
	}
	if index < l.terms.getBase().index {
		return 0, raft.ErrCompacted
	}
	return 0, raft.ErrUnavailable
}

func (l *memoryLog) FirstIndex() (uint64, error) { return l.terms.getBase().index + 1, nil }
func (l *memoryLog) LastIndex() (uint64, error)  { return l.terms.getLast().index, nil }

// Snapshot returns the base without its data, which encodeMessage loads. It is the oldest snapshot,
// so that its receiver goes on to get every retained entry.
func (l *memoryLog) Snapshot() (*raftpb.Snapshot, error) {
	return newRaftSnapshot(snapshot{id: l.terms.getBase()}, nil), nil
}

func newRaftSnapshot(s snapshot, members *raftpb.ConfState) *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Data:     s.data,
		Metadata: &raftpb.SnapshotMetadata{Term: &s.id.term, Index: &s.id.index, ConfState: members},
	}
}

// convertRaftSnapshot returns nil for nil.
func convertRaftSnapshot(s *raftpb.Snapshot) *snapshot {
	if s == nil {
		return nil
	}
	return &snapshot{id: entryID{s.GetMetadata().GetTerm(), s.GetMetadata().GetIndex()}, data: s.Data}
}
