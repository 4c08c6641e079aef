package replication

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bilmora/genpin/internal/wal"
)

func TestTermIndexMatchesASliceOfTerms(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	terms, model, base := termIndex{{}}, []uint64{0}, 0
	for range 2000 {
		if random.IntN(10) == 0 {
			base += random.IntN(len(model) - base)
			terms.trim(uint64(base))
		} else {
			index := max(base+1, len(model)-max(random.IntN(12)-8, 0))
			model = append(model[:index], model[index-1]+random.Uint64N(2))
			terms.appendEntry(entryID{model[index], uint64(index)})
		}
		for index := max(base-1, 0); index <= len(model); index++ {
			id, found := terms.getID(uint64(index))
			if found != (index >= base && index < len(model)) || found && id.term != model[index] {
				t.Fatalf("%v has %v, %t at index %d, expected base %d and terms %v", terms, id, found, index, base, model[base:])
			}
		}
	}
}

// FuzzReplay writes arbitrary records with valid checksums. The disk must report corruption, or
// return for each index the last entry that was written there.
func FuzzReplay(f *testing.F) {
	f.Add([]byte{1, 1, 1, 1, 1, 2, 2, 2, 1, 1, 2, 2, 3, 2, 2, 1, 2, 3})
	f.Add([]byte{4, 3, 9, 1, 3, 10, 1, 3, 12})
	f.Fuzz(func(t *testing.T, script []byte) {
		config := diskConfig{fs: vfs.NewMem(), directory: "/group", members: []string{"a"}, segmentBytes: 100}
		d, err := openDisk(config)
		if err != nil {
			t.Fatal(err)
		}
		expected := map[uint64]byte{}
		for i := 0; i+3 <= len(script) && err == nil; i += 3 {
			r := record{recordKind(script[i] % 6), entryID{uint64(script[i+1]), uint64(script[i+2])}, []byte{byte(i)}}
			if err = d.writeRecords([]record{r}); r.kind == recordEntry {
				expected[r.id.index] = r.data[0]
			}
		}
		d, replayErr := openDisk(config)
		if _, isCorrupt := errors.AsType[*wal.CorruptionError](replayErr); isCorrupt != (err != nil) {
			t.Fatalf("the write returned %v, but the replay %v", err, replayErr)
		} else if isCorrupt {
			return
		}
		log := d.newMemoryLog()
		for index := log.terms.getBase().index + 1; index <= log.terms.getLast().index; index++ {
			placeholders, _ := log.Entries(index, log.terms.getLast().index+1, maxChunkBytes)
			if entries, err := d.loadEntries(placeholders); err != nil || !slices.Equal(entries[0].Data, []byte{expected[index]}) {
				t.Fatalf("entry %d is %v with error %v, expected data %d", index, entries, err, expected[index])
			}
		}
	})
}

// The reads between the writes record seek points in extents that then grow or are truncated.
func TestRangeReadsMatchASliceOfEntries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	d, err := openDisk(diskConfig{fs: vfs.NewMem(), directory: "/group", members: []string{"a"}, segmentBytes: 300 << 10})
	if err != nil {
		t.Fatal(err)
	}
	var model [][]byte
	term := uint64(1)
	for step := range 2000 {
		if random.IntN(150) == 0 {
			model = model[:max(len(model)-random.IntN(30), 0)]
			term++
		}
		data := slices.Repeat([]byte{byte(step), byte(step >> 8)}, 1<<random.IntN(14))
		model = append(model, data)
		records := []record{{recordEntry, entryID{term, uint64(len(model))}, data}, {kind: recordHardState, id: entryID{term: term}}}
		if err := d.writeRecords(records[:1+random.IntN(2)]); err != nil {
			t.Fatal(err)
		}
		first := max(len(model)-random.IntN(200), 1)
		last := min(first+random.IntN(20), len(model))
		placeholders, _ := d.newMemoryLog().Entries(uint64(first), uint64(last+1), maxChunkBytes)
		entries, err := d.loadEntries(placeholders)
		if err != nil || !slices.EqualFunc(entries, model[first-1:last], func(entry *raftpb.Entry, data []byte) bool { return bytes.Equal(entry.Data, data) }) {
			t.Fatalf("entries %d to %d differ in step %d, with error %v", first, last, step, err)
		}
	}
}

func TestMessageRoundTripAndTruncation(t *testing.T) {
	original := message{kind: kindRaft, raft: &raftpb.Message{}}
	for i, size := range []int{3, sharedPayloadBytes, 0, 5, 7, sharedPayloadBytes} {
		original.raft.Entries = append(original.raft.Entries, &raftpb.Entry{Index: new(uint64(i)), Data: slices.Repeat([]byte{byte(i)}, size)})
	}
	parts, err := encodeMessage(original, &disk{})
	if err != nil {
		t.Fatal(err)
	}
	data := slices.Concat(parts...)
	decoded, err := decodeMessage(data, 1, 2, nil)
	if err != nil || !slices.EqualFunc(decoded.raft.Entries, original.raft.Entries, func(a, b *raftpb.Entry) bool {
		return getEntryID(a) == getEntryID(b) && slices.Equal(a.Data, b.Data)
	}) {
		t.Fatalf("the decoded entries differ, with error %v", err)
	}
	for length := range data {
		if _, err := decodeMessage(data[:length], 1, 2, nil); err == nil {
			t.Fatalf("decodeMessage accepted %d of %d bytes", length, len(data))
		}
	}
}
