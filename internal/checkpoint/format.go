// Package checkpoint encodes a replica's state and data as one byte stream, which is the format of local checkpoint
// files, peer transfers and backups.
//
// A checkpoint is the magic, a frame with the CheckpointHeader, a frame for each chunk, and an empty frame. A frame
// is a payload length and a CRC32C, both little-endian uint32, and the payload. Each checksum covers the length and
// payload and is seeded with the previous one, so a frame that is damaged, missing, repeated or moved is detected
// before its payload is used.
package checkpoint

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/storekit"
)

const (
	magic            = "GPCKPT\x00\x01"
	frameHeaderBytes = 8
	// chunkBytes keeps one step of a checkpoint below a millisecond.
	chunkBytes    = 256 << 10
	maxFrameBytes = 40 << 20
	// maxHeaderBytes leaves room for StoreControl.erased_key_digests, which only format version 4 has.
	maxHeaderBytes = 1 << 30
	// maxPause bounds the pause after a step that was slow because it blocked.
	maxPause = 10 * time.Millisecond
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// getFrameLimit returns the largest payload of the frame at frameIndex.
func getFrameLimit(frameIndex int) int {
	if frameIndex == 0 {
		return maxHeaderBytes
	}
	return maxFrameBytes
}

func computeChecksum(previous uint32, frame []byte) uint32 {
	return crc32.Update(crc32.Update(previous, castagnoli, frame[:4]), castagnoli, frame[frameHeaderBytes:])
}

// Pacer limits background work to half of one core, so that reads find a free processor and an idle disk.
type Pacer struct {
	resumedAt time.Time
}

// Pause sleeps for as long as the work since the previous call took. A nil Pacer does not sleep.
func (p *Pacer) Pause() {
	if p == nil {
		return
	}
	if !p.resumedAt.IsZero() {
		busy := time.Since(p.resumedAt)
		// A shorter sleep would be rounded up by the runtime's timers.
		if busy < time.Millisecond {
			return
		}
		time.Sleep(min(busy, maxPause))
	}
	p.resumedAt = time.Now()
}

// Write writes a checkpoint of snapshot to output, with one call for each frame. pacer may be nil.
func Write(ctx context.Context, output io.Writer, shard *genpinv1.ShardIdentity, snapshot storekit.Snapshot, pacer *Pacer) error {
	header, err := (&genpinv1.CheckpointHeader{Shard: shard, State: snapshot.GetState()}).MarshalVT()
	if err != nil {
		return err
	}
	var checksum uint32
	frameCount := 0
	writeFrame := func(frame []byte) error {
		if length, limit := len(frame)-frameHeaderBytes, getFrameLimit(frameCount); length > limit {
			return fmt.Errorf("checkpoint frame %d has %d bytes, the limit is %d", frameCount, length, limit)
		}
		frameCount++
		binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHeaderBytes))
		checksum = computeChecksum(checksum, frame)
		binary.LittleEndian.PutUint32(frame[4:], checksum)
		_, err := output.Write(frame)
		return err
	}
	if _, err := output.Write([]byte(magic)); err != nil {
		return err
	}
	frame := append(make([]byte, frameHeaderBytes), header...)
	if err := writeFrame(frame); err != nil {
		return err
	}
	for isLast := false; !isLast; {
		pacer.Pause()
		if err := ctx.Err(); err != nil {
			return err
		}
		if frame, isLast, err = snapshot.AppendChunk(frame[:frameHeaderBytes], chunkBytes); err != nil {
			return err
		}
		if len(frame) > frameHeaderBytes {
			if err := writeFrame(frame); err != nil {
				return err
			}
		}
	}
	return writeFrame(frame[:frameHeaderBytes])
}

// Reader reads a checkpoint. Its errors wrap storekit.ErrCorrupt unless they come from the input.
type Reader struct {
	// State is the state that the chunks belong to. Its schema is shared, and must not be modified.
	State *genpinv1.ReplicaState

	input      io.Reader
	frame      []byte
	checksum   uint32
	frameCount int
	isComplete bool
	// part is nil unless the checkpoint is of a larger shard. partChunk is a buffer for its versions.
	part      *genpinv1.ShardIdentity
	partChunk []byte
}

// NewReader reads the header of a checkpoint and checks that it belongs to shard, or to one that splits have divided into
// shard and others. The chunks lack the keys of those.
func NewReader(input io.Reader, shard *genpinv1.ShardIdentity) (*Reader, error) {
	r := &Reader{input: input, frame: make([]byte, frameHeaderBytes)}
	prefix := make([]byte, len(magic))
	if err := r.readFull(prefix); err != nil {
		return nil, err
	}
	if string(prefix) != magic {
		return nil, r.newCorruptionError("the magic is %q, expected %q", prefix, magic)
	}
	payload, err := r.readFrame()
	if err != nil {
		return nil, err
	}
	header, err := decodeHeader(payload)
	if err != nil {
		return nil, r.newCorruptionError("%v", err)
	}
	if header.State == nil || header.State.Floor > header.State.Generation {
		return nil, r.newCorruptionError("the state is missing or its floor is above its generation")
	}
	if !containsShard(header.Shard, shard) {
		return nil, r.newCorruptionError("the shard is {%v}, expected {%v}", header.Shard, shard)
	}
	if header.Shard.GetSplitCount() < shard.SplitCount {
		r.part = shard
	}
	r.State = header.State
	return r, nil
}

// ReadChunk returns the next chunk, which is valid until the next call, or io.EOF after the last one.
func (r *Reader) ReadChunk() ([]byte, error) {
	for {
		chunk, err := r.readWholeChunk()
		if err != nil || r.part == nil {
			return chunk, err
		}
		if r.partChunk, err = appendOwnVersions(r.partChunk[:0], chunk, r.part); err != nil {
			return nil, r.newCorruptionError("%v", err)
		}
		if len(r.partChunk) > 0 {
			return r.partChunk, nil
		}
	}
}

func (r *Reader) readWholeChunk() ([]byte, error) {
	if r.isComplete {
		return nil, io.EOF
	}
	chunk, err := r.readFrame()
	if err == nil && len(chunk) == 0 {
		r.isComplete = true
		return nil, io.EOF
	}
	return chunk, err
}

func (r *Reader) readFrame() ([]byte, error) {
	if err := r.readFull(r.frame[:frameHeaderBytes]); err != nil {
		return nil, err
	}
	length := int(binary.LittleEndian.Uint32(r.frame))
	if limit := getFrameLimit(r.frameCount); length > limit {
		return nil, r.newCorruptionError("the length is %d, the limit is %d", length, limit)
	}
	// The length may be damaged, so the buffer grows with the input.
	for r.frame = r.frame[:frameHeaderBytes]; length > 0; length -= maxFrameBytes {
		start, count := len(r.frame), min(length, maxFrameBytes)
		r.frame = slices.Grow(r.frame, count)[:start+count]
		if err := r.readFull(r.frame[start:]); err != nil {
			return nil, err
		}
	}
	checksum := computeChecksum(r.checksum, r.frame)
	if checksum != binary.LittleEndian.Uint32(r.frame[4:]) {
		return nil, r.newCorruptionError("checksum mismatch")
	}
	r.checksum = checksum
	r.frameCount++
	return r.frame[frameHeaderBytes:], nil
}

// readFull takes only io.EOF for a truncated checkpoint. io.ReadFull would report that as io.ErrUnexpectedEOF, which is
// also the error of a download whose connection was closed.
func (r *Reader) readFull(buffer []byte) error {
	for len(buffer) > 0 {
		count, err := r.input.Read(buffer)
		buffer = buffer[count:]
		switch {
		case len(buffer) == 0:
		case errors.Is(err, io.EOF):
			return r.newCorruptionError("unexpected end of input")
		case err != nil:
			return err
		}
	}
	return nil
}

func (r *Reader) newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: checkpoint frame %d: %s", storekit.ErrCorrupt, r.frameCount, fmt.Sprintf(format, arguments...))
}
