package feed

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/replication/replicationtest"
)

type emptyStateMachine struct{}

func (emptyStateMachine) Apply(uint64, []byte) any     { return nil }
func (emptyStateMachine) Snapshot() ([]byte, error)    { return nil, nil }
func (emptyStateMachine) Restore(uint64, []byte) error { return nil }

// writeLog returns a log that has entries on disk, and the offset of the last. buildEntries gets the offset of the first.
func writeLog(t *testing.T, buildEntries func(firstOffset uint64) [][]byte) (*replication.Group, uint64) {
	var group *replication.Group
	replicationtest.NewCluster(t, replicationtest.Options{Size: 1, Start: func(member *replicationtest.Member) {
		var err error
		group, err = member.Host.AddGroup(replication.GroupConfig{Name: "partition", StateMachine: emptyStateMachine{}, CacheBytes: 1, SegmentBytes: 1 << 20})
		require.NoError(t, err)
	}})
	replicationtest.WaitUntil(t, "the member leads", func() bool { return group.GetTermState().IsLeader })
	appliedOffset, err := group.ReadBarrier(t.Context())
	require.NoError(t, err)
	proposal, err := group.ProposeInTerm(t.Context(), group.GetTermState().Term, buildEntries(appliedOffset+1)...)
	require.NoError(t, err)
	_, err = proposal.Wait(t.Context())
	require.NoError(t, err)
	return group, proposal.Index
}

func readMemoryStatistics() (statistics runtime.MemStats) {
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics
}

// partLog builds the entries of staged transactions.
type partLog struct {
	t                      *testing.T
	firstOffset, byteCount uint64
	entries                [][]byte
}

func (l *partLog) addEntry(stream string, header *outboxpb.EntryHeader, mutations ...*genpinv1.Mutation) *outboxpb.StagedPart {
	var builder entry.Builder
	for _, mutation := range mutations {
		require.NoError(l.t, builder.AddMutation(0, mutation))
	}
	builder.EncodeBody()
	l.byteCount += builder.GetSize() + entry.SumPartSizes(header.CommittedParts)
	header.ByteCount, header.Stream = l.byteCount, &outboxpb.StreamRecord{Name: stream}
	data, err := builder.Finish(header)
	require.NoError(l.t, err)
	l.entries = append(l.entries, data)
	return &outboxpb.StagedPart{Offset: l.firstOffset + uint64(len(l.entries)-1), Size: builder.GetSize()}
}

func decodeKeys(t *testing.T, sections [][]byte) (keys []string) {
	for _, data := range sections {
		var list genpinv1.MutationList
		require.NoError(t, list.UnmarshalVT(data))
		require.Len(t, list.Mutations, 1)
		keys = append(keys, string(list.Mutations[0].Key))
	}
	return keys
}

func TestSmallPartsAreReadOnceAndRetainNoExtent(t *testing.T) {
	const partCount, otherPartBytes = 2000, 8 << 10
	const logBytes = partCount * otherPartBytes
	var byteCount uint64
	var expectedKeys []string
	group, lastOffset := writeLog(t, func(firstOffset uint64) [][]byte {
		log := partLog{t: t, firstOffset: firstOffset}
		commit := new(outboxpb.EntryHeader)
		for index := range partCount {
			expectedKeys = append(expectedKeys, fmt.Sprint(index))
			part := log.addEntry("committed", &outboxpb.EntryHeader{IsPart: true}, &genpinv1.Mutation{Key: []byte(expectedKeys[index])})
			commit.CommittedParts = append(commit.CommittedParts, part)
			log.addEntry("other", &outboxpb.EntryHeader{IsPart: true}, &genpinv1.Mutation{Value: make([]byte, otherPartBytes)})
		}
		log.addEntry("committed", commit)
		byteCount = log.byteCount
		return log.entries
	})

	cuts := []*outboxpb.Cut{{Offsets: []uint64{0}, ByteCounts: []uint64{0}}, {Offsets: []uint64{lastOffset}, ByteCounts: []uint64{byteCount}}}
	var sections [][]byte
	before := readMemoryStatistics()
	require.NoError(t, readSections(Partition{Log: group}, cuts, 1, func(_, _ int, data []byte) { sections = append(sections, data) }))
	after := readMemoryStatistics()
	assert.Less(t, after.TotalAlloc, before.TotalAlloc+4*logBytes, "allocated bytes")
	assert.Less(t, after.HeapAlloc, before.HeapAlloc+logBytes/2, "retained bytes")
	require.Equal(t, expectedKeys, decodeKeys(t, sections))
}

// Each read allocates what it fetches. A read of the whole extent for each part would fetch streamCount times the log.
func TestInterleavedPartsAreReadWithoutTheirExtents(t *testing.T) {
	const streamCount, partCount, partBytes = 100, 20, 2000
	const logBytes = streamCount * partCount * partBytes
	var byteCount uint64
	expectedKeys := make([]string, streamCount*partCount)
	group, lastOffset := writeLog(t, func(firstOffset uint64) [][]byte {
		log := partLog{t: t, firstOffset: firstOffset}
		commits := make([]outboxpb.EntryHeader, streamCount)
		for number := range partCount {
			for stream := range commits {
				key := fmt.Sprint(stream, "-", number)
				expectedKeys[stream*partCount+number] = key
				part := log.addEntry(fmt.Sprint(stream), &outboxpb.EntryHeader{IsPart: true}, &genpinv1.Mutation{Key: []byte(key), Value: make([]byte, partBytes)})
				commits[stream].CommittedParts = append(commits[stream].CommittedParts, part)
			}
		}
		for stream := range commits {
			log.addEntry(fmt.Sprint(stream), &commits[stream])
		}
		byteCount = log.byteCount
		return log.entries
	})

	cuts := []*outboxpb.Cut{{Offsets: []uint64{0}, ByteCounts: []uint64{0}}, {Offsets: []uint64{lastOffset}, ByteCounts: []uint64{byteCount}}}
	var sections [][]byte
	before := readMemoryStatistics()
	require.NoError(t, readSections(Partition{Log: group}, cuts, 1, func(_, _ int, data []byte) { sections = append(sections, data) }))
	assert.Less(t, readMemoryStatistics().TotalAlloc, before.TotalAlloc+20*logBytes, "allocated bytes")
	require.Equal(t, expectedKeys, decodeKeys(t, sections))
}

// The byte counts that bound a load include no source checkpoint, although every entry of a stream repeats it.
func TestSmallTransactionsRetainNoSourceCheckpoint(t *testing.T) {
	const entryCount = 400
	const logBytes = entryCount * limits.MaxSourceCheckpointBytes
	var byteCount uint64
	group, lastOffset := writeLog(t, func(uint64) (entries [][]byte) {
		record := &outboxpb.StreamRecord{Name: "orders", Checkpoint: make([]byte, limits.MaxSourceCheckpointBytes)}
		for index := range entryCount {
			var builder entry.Builder
			require.NoError(t, builder.AddMutation(0, &genpinv1.Mutation{Key: fmt.Append(nil, index)}))
			builder.EncodeBody()
			byteCount += builder.GetSize()
			data, err := builder.Finish(&outboxpb.EntryHeader{ByteCount: byteCount, Stream: record})
			require.NoError(t, err)
			entries = append(entries, data)
		}
		return entries
	})

	cuts := []*outboxpb.Cut{{Offsets: []uint64{0}, ByteCounts: []uint64{0}}, {Offsets: []uint64{lastOffset}, ByteCounts: []uint64{byteCount}}}
	var sections [][]byte
	require.NoError(t, readSections(Partition{Log: group}, cuts, 1, func(_, _ int, data []byte) { sections = append(sections, data) }))
	heapBytes := readMemoryStatistics().HeapAlloc
	require.Len(t, sections, entryCount)
	for index, data := range sections {
		var list genpinv1.MutationList
		require.NoError(t, list.UnmarshalVT(data))
		require.Equal(t, fmt.Sprint(index), string(list.Mutations[0].Key))
	}
	clear(sections)
	assert.Less(t, heapBytes, readMemoryStatistics().HeapAlloc+logBytes/4, "retained bytes")
}
