package erasure

import (
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/storekit"
)

// listChunkBytes is the size at which a mutationList begins another chunk.
const listChunkBytes = 1 << 20

// mutationList builds an encoded MutationList in chunks, so that a long one is copied only once. The zero value is empty.
type mutationList struct {
	fullChunks [][]byte
	lastChunk  []byte
}

func (l *mutationList) addMutation(m *storekit.Mutation) {
	mutation := genpinv1.Mutation{Key: m.Key, Subkey: m.Subkey, Value: m.Value, Delete: m.Delete}
	size := mutation.SizeVT()
	chunk := slices.Grow(wire.AppendHeader(l.lastChunk, storewire.ListMutations, size), size)
	l.lastChunk = chunk[:len(chunk)+size]
	_, _ = mutation.MarshalToSizedBufferVT(l.lastChunk) // It cannot fail for this message.
	if len(l.lastChunk) >= listChunkBytes {
		l.endChunk()
	}
}

func (l *mutationList) endChunk() {
	if len(l.lastChunk) > 0 {
		l.fullChunks = append(l.fullChunks, l.lastChunk)
		l.lastChunk = nil
	}
}

// moveFrom appends the mutations of source, and empties it.
func (l *mutationList) moveFrom(source *mutationList) {
	l.endChunk()
	source.endChunk()
	l.fullChunks = append(l.fullChunks, source.fullChunks...)
	source.fullChunks = nil
}

func (l *mutationList) encodeList() []byte {
	l.endChunk()
	return slices.Concat(l.fullChunks...)
}

// sliceBuilder collects the mutations of one generation.
type sliceBuilder struct{ live, backfill mutationList }

func (b *sliceBuilder) addMutation(mutation *storekit.Mutation) {
	if mutation.Backfill {
		b.backfill.addMutation(mutation)
	} else {
		b.live.addMutation(mutation)
	}
}

// buildSlice returns a slice with the collected mutations, and the generation and control of original.
func (b *sliceBuilder) buildSlice(original *genpinv1.GenerationSlice) *genpinv1.GenerationSlice {
	return &genpinv1.GenerationSlice{
		Generation: original.Generation, Control: original.Control,
		LiveMutations: b.live.encodeList(), BackfillMutations: b.backfill.encodeList(),
	}
}

// visitMutations calls visit with each mutation of generationSlices, which the host has validated.
func visitMutations(visit func(*storekit.Mutation), generationSlices ...*genpinv1.GenerationSlice) {
	var current storekit.Mutation
	for _, slice := range generationSlices {
		_ = storekit.VisitMutations(slice, func(mutation storekit.Mutation) error {
			current = mutation
			visit(&current)
			return nil
		})
	}
}
