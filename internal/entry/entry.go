// Package entry encodes the entries of partition logs.
//
// An entry is: body, EntryHeader, header length (4 bytes, little endian). The body is one encoded
// MutationList for each shard that the entry changes, so a reader only copies bytes. The header
// comes last, so that a leader encodes the body before it takes the partition's lock.
package entry

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
)

const (
	trailerBytes = 4
	// overheadBytes is added to the size of every data entry, so that an empty one has a size too.
	overheadBytes = 64
	// EmptySize is the size of a data entry without mutations.
	EmptySize = overheadBytes
)

// Entry is a decoded entry. It aliases the bytes that it was decoded from.
type Entry struct {
	Header outboxpb.EntryHeader
	body   []byte
}

// Decode replaces e with the entry in data.
func (e *Entry) Decode(data []byte) error {
	headerEnd := len(data) - trailerBytes
	if headerEnd < 0 {
		return fmt.Errorf("an entry of %d bytes is shorter than its trailer", len(data))
	}
	headerLength := binary.LittleEndian.Uint32(data[headerEnd:])
	if uint64(headerLength) > uint64(headerEnd) {
		return fmt.Errorf("header length %d exceeds the entry's %d bytes", headerLength, headerEnd)
	}
	e.body = data[:headerEnd-int(headerLength)]
	e.Header = outboxpb.EntryHeader{SectionShards: e.Header.SectionShards[:0], SectionLengths: e.Header.SectionLengths[:0]}
	if err := e.Header.UnmarshalVT(data[len(e.body):headerEnd]); err != nil {
		return fmt.Errorf("decode entry header: %w", err)
	}
	var bodyLength uint64
	for _, length := range e.Header.SectionLengths {
		bodyLength += uint64(length)
	}
	if len(e.Header.SectionShards) != len(e.Header.SectionLengths) || bodyLength != uint64(len(e.body)) {
		return fmt.Errorf("the header lists %d shards and %d sections of %d bytes for a body of %d bytes",
			len(e.Header.SectionShards), len(e.Header.SectionLengths), bodyLength, len(e.body))
	}
	return nil
}

// GetSize returns what the entry adds to its partition's byte count.
func (e *Entry) GetSize() uint64 {
	if e.Header.ByteCount == 0 {
		return 0
	}
	return uint64(len(e.body)) + overheadBytes + SumPartSizes(e.Header.CommittedParts)
}

// SumPartSizes returns what committing parts adds to the size of an entry.
func SumPartSizes(parts []*outboxpb.StagedPart) uint64 {
	var size uint64
	for _, part := range parts {
		size += part.Size
	}
	return size
}

// IterateSections yields each shard with its encoded MutationList.
func (e *Entry) IterateSections() iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		rest := e.body
		for i, length := range e.Header.SectionLengths {
			if !yield(int(e.Header.SectionShards[i]), rest[:length:length]) {
				return
			}
			rest = rest[length:]
		}
	}
}

// Builder encodes entries and reuses its buffers. The zero value is an empty entry.
type Builder struct {
	sections   [][]byte
	usedShards []uint32
	lengths    []uint32
	bodyLength int
	data       []byte
}

// Reset removes all mutations.
func (b *Builder) Reset() {
	for _, shard := range b.usedShards {
		b.sections[shard] = b.sections[shard][:0]
	}
	b.usedShards, b.bodyLength, b.data = b.usedShards[:0], 0, b.data[:0]
}

// AddMutation appends mutation to the list of shard. It must precede EncodeBody.
func (b *Builder) AddMutation(shard int, mutation *genpinv1.Mutation) error {
	if missingCount := shard + 1 - len(b.sections); missingCount > 0 {
		b.sections = append(b.sections, make([][]byte, missingCount)...)
	}
	if len(b.sections[shard]) == 0 {
		b.usedShards = append(b.usedShards, uint32(shard))
	}
	section, err := AppendMutation(b.sections[shard], mutation)
	b.bodyLength += len(section) - len(b.sections[shard])
	b.sections[shard] = section
	return err
}

// AppendMutation appends mutation to an encoded MutationList.
func AppendMutation(list []byte, mutation *genpinv1.Mutation) ([]byte, error) {
	size := mutation.SizeVT()
	list = protowire.AppendVarint(protowire.AppendTag(list, storewire.ListMutations, protowire.BytesType), uint64(size))
	list = slices.Grow(list, size)[:len(list)+size]
	_, err := mutation.MarshalToSizedBufferVT(list)
	return list, err
}

// IterateSections yields each shard with the encoded MutationList of its added mutations.
func (b *Builder) IterateSections() iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for _, shard := range b.usedShards {
			if !yield(int(shard), b.sections[shard]) {
				return
			}
		}
	}
}

// GetSize returns what the entry adds to its partition's byte count if it is a data entry.
func (b *Builder) GetSize() uint64 { return uint64(b.bodyLength) + overheadBytes }

// EncodeBody concatenates the added mutations.
func (b *Builder) EncodeBody() {
	// With the race detector, slices.Grow copies the whole capacity in one call.
	if capacity := b.bodyLength + 1024; cap(b.data) < capacity {
		b.data = make([]byte, 0, capacity)
	}
	b.data, b.lengths = b.data[:0], b.lengths[:0]
	for _, shard := range b.usedShards {
		b.data = wire.AppendInSteps(b.data, b.sections[shard])
		b.lengths = append(b.lengths, uint32(len(b.sections[shard])))
	}
}

// Finish sets header's sections and returns the entry, which is valid until the next call of any
// method. EncodeBody must have been called if a mutation was added.
func (b *Builder) Finish(header *outboxpb.EntryHeader) ([]byte, error) {
	header.SectionShards, header.SectionLengths = b.usedShards, b.lengths[:len(b.usedShards)]
	size := header.SizeVT()
	b.data = slices.Grow(b.data[:b.bodyLength], size+trailerBytes)[:b.bodyLength+size]
	if _, err := header.MarshalToSizedBufferVT(b.data); err != nil {
		return nil, err
	}
	b.data = binary.LittleEndian.AppendUint32(b.data, uint32(size))
	return b.data, nil
}
