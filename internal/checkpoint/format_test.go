package checkpoint

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/storekit"
)

var (
	testShard  = &genpinv1.ShardIdentity{ClusterId: "test", Store: genpinv1.Store_STORE_GRAPH, Shard: 1, ShardCount: 2}
	testChunks = []string{"first", "other", "third chunk"}
)

type fixedSnapshot struct{ chunks []string }

func (*fixedSnapshot) GetState() *genpinv1.ReplicaState {
	return &genpinv1.ReplicaState{HistoryId: 1, Generation: 9, Floor: 3}
}

func (s *fixedSnapshot) AppendChunk(buffer []byte, _ int) ([]byte, bool, error) {
	buffer, s.chunks = append(buffer, s.chunks[0]...), s.chunks[1:]
	return buffer, len(s.chunks) == 0, nil
}

func (*fixedSnapshot) Close() {}

func encodeCheckpoint(t testing.TB, chunks []string) []byte {
	var output bytes.Buffer
	require.NoError(t, Write(context.Background(), &output, testShard, &fixedSnapshot{chunks}, &Pacer{}))
	return output.Bytes()
}

func decodeCheckpoint(encoded []byte, shard *genpinv1.ShardIdentity) (chunks []string, err error) {
	reader, err := NewReader(bytes.NewReader(encoded), shard)
	for err == nil {
		var chunk []byte
		if chunk, err = reader.ReadChunk(); err == nil {
			chunks = append(chunks, string(chunk))
		}
	}
	if errors.Is(err, io.EOF) {
		return chunks, nil
	}
	return chunks, err
}

func TestEmptyChunksDoNotEndCheckpoint(t *testing.T) {
	chunks, err := decodeCheckpoint(encodeCheckpoint(t, []string{"", "a", "", "b", ""}), testShard)
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b"}, chunks)
}

func TestDamageIsDetectedBeforeUse(t *testing.T) {
	encoded := encodeCheckpoint(t, testChunks)
	first := bytes.Index(encoded, []byte(testChunks[0])) - frameHeaderBytes
	second, third := first+frameHeaderBytes+5, first+2*(frameHeaderBytes+5)
	variants := [][]byte{
		slices.Concat(encoded[:first], encoded[second:]),
		slices.Concat(encoded[:second], encoded[first:]),
		slices.Concat(encoded[:first], encoded[second:third], encoded[first:second], encoded[third:]),
		slices.Concat(encoded[:second], make([]byte, 64)),
	}
	for index := range encoded {
		flipped := bytes.Clone(encoded)
		flipped[index] ^= 0x10
		variants = append(variants, flipped, encoded[:index])
	}
	for _, variant := range variants {
		chunks, err := decodeCheckpoint(variant, testShard)
		require.ErrorIs(t, err, storekit.ErrCorrupt)
		require.True(t, slices.Equal(testChunks[:len(chunks)], chunks), "the chunks are %q", chunks)
	}
}

// stateSnapshot is a fixedSnapshot of another state.
type stateSnapshot struct {
	fixedSnapshot
	state *genpinv1.ReplicaState
}

func (s *stateSnapshot) GetState() *genpinv1.ReplicaState { return s.state }

// Release d64f3d93 wrote such a header after 2.25 million erasures during one backfill.
func TestHeaderAboveChunkLimitIsReadable(t *testing.T) {
	control := &genpinv1.StoreControl{ErasedKeyDigests: [][]byte{bytes.Repeat([]byte("digest-"), maxFrameBytes/6)}}
	var output bytes.Buffer
	source := &stateSnapshot{fixedSnapshot{testChunks}, &genpinv1.ReplicaState{Control: control}}
	require.NoError(t, Write(t.Context(), &output, testShard, source, nil))
	reader, err := NewReader(&output, testShard)
	require.NoError(t, err)
	require.True(t, bytes.Equal(control.ErasedKeyDigests[0], reader.State.Control.ErasedKeyDigests[0]))
}

func TestWriterRefusesChunkThatReaderWouldRefuse(t *testing.T) {
	err := Write(t.Context(), io.Discard, testShard, &fixedSnapshot{[]string{strings.Repeat("x", maxFrameBytes+1)}}, nil)
	require.ErrorContains(t, err, "checkpoint frame 1 has 41943041 bytes")
}

func TestOtherShardIsRefused(t *testing.T) {
	other := &genpinv1.ShardIdentity{ClusterId: "test", Store: genpinv1.Store_STORE_GRAPH, Shard: 1, ShardCount: 3}
	_, err := decodeCheckpoint(encodeCheckpoint(t, testChunks), other)
	require.ErrorContains(t, err, "shard_count:3")
}

func FuzzReader(f *testing.F) {
	f.Add(encodeCheckpoint(f, testChunks))
	f.Add(encodeCheckpoint(f, []string{""}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		chunks, err := decodeCheckpoint(encoded, testShard)
		if err != nil {
			require.ErrorIs(t, err, storekit.ErrCorrupt)
			return
		}
		require.True(t, bytes.HasPrefix(encoded, encodeCheckpoint(t, append(chunks, ""))))
	})
}

func TestClosedConnectionIsNoCorruption(t *testing.T) {
	input := io.MultiReader(strings.NewReader(magic), iotest.ErrReader(io.ErrUnexpectedEOF))
	_, err := NewReader(input, &genpinv1.ShardIdentity{})
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.NotErrorIs(t, err, storekit.ErrCorrupt)
}
