package postgres

import (
	"bytes"
	"cmp"
	"compress/zlib"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/jackc/pglogrepl"

	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/limits"
)

const (
	checkpointFormat = 0x67656e70696e0003 // "genpin", 3
	// Format 2 has the same encoding, but its slot has no history id in its name.
	checkpointFormat2 = 0x67656e70696e0002

	// A checkpoint of format 1 has a fixed size. It starts with the position, and ends with the phase of the initial
	// copy and the format.
	format1Bytes        = 34
	format1PhaseCopying = 2

	keyDigestBytes = 8
)

// historyPoint identifies the last state that the stream took from the source. A server that has it has the same
// history up to there.
type historyPoint struct {
	// CommitPosition is the start of the commit record, or 0 if the state is that of a copy.
	CommitPosition pglogrepl.LSN
	// EndPosition is the end of the commit record, or the position of the copy's snapshot.
	EndPosition pglogrepl.LSN
	// UnixMicroseconds is the time of the commit or, for a copy, the time at which the server started.
	UnixMicroseconds int64
}

// isConfirmedAt reports whether a slot at position sends nothing up to p again.
func (p historyPoint) isConfirmedAt(position pglogrepl.LSN) bool {
	return position >= p.EndPosition || p.CommitPosition != 0 && position > p.CommitPosition
}

// checkpointHeader is the fixed part of a checkpoint, as it is encoded.
type checkpointHeader struct {
	// Position comes first, so that a later one compares bytewise higher. Every commit before it is saved. It is 0
	// if no slot continues the saved state.
	Position pglogrepl.LSN
	Format   uint64
	// Database has a slot that belongs to this stream, or will have one.
	Database databaseID
	// If Position is 0, History is empty. Before format 3 its EndPosition was then the highest that the slot could
	// have.
	History historyPoint
	// ServerStart identifies the run of the server that is known to have History.
	ServerStart int64
	// HighestPosition is the highest Position that the stream has had in Database.
	HighestPosition pglogrepl.LSN
	// DivergedPosition is the highest position that the stream's slot can have on a server whose history lacks History,
	// such as a former primary.
	DivergedPosition pglogrepl.LSN
}

// trackDivergence sets HighestPosition and DivergedPosition in the successor of previous. Within one history, no
// earlier position confirms a new state.
func (h *checkpointHeader) trackDivergence(previous checkpointHeader) {
	if h.Database != previous.Database {
		previous = checkpointHeader{}
	}
	h.HighestPosition = max(previous.HighestPosition, h.Position)
	h.DivergedPosition = previous.DivergedPosition
	if h.Position != 0 && h.History != previous.History && h.History.isConfirmedAt(previous.HighestPosition) {
		h.DivergedPosition = previous.HighestPosition
	}
}

// getConfirmablePosition returns the position to confirm to the slot once h is saved. After a commit, and beyond a
// copy, it is odd, so that findGap can tell it from that of a slot that was created or advanced by hand: WAL records
// are aligned, so those are even. No record begins in the byte before Position, so the slot skips the same commits. It
// must not be earlier in a record: a standby that has only a part of the record would synchronize the slot, and discard
// that part when promoted.
func (h checkpointHeader) getConfirmablePosition() pglogrepl.LSN {
	if h.Position > cmp.Or(h.History.CommitPosition, h.History.EndPosition) && h.Position%2 == 0 {
		return h.Position - 1
	}
	return h.Position
}

// checkpoint is the stream's source checkpoint.
type checkpoint struct {
	checkpointHeader
	manifest manifest
	// keyDigests identifies the items that the stream has saved, for each name in manifest.tables.
	keyDigests map[string]mapping.KeyDigest
}

func (c checkpoint) clone() checkpoint {
	cloned := c
	cloned.keyDigests = map[string]mapping.KeyDigest{}
	maps.Copy(cloned.keyDigests, c.keyDigests)
	return cloned
}

// setSnapshot records that the state is that of a snapshot at position.
func (c *checkpoint) setSnapshot(position pglogrepl.LSN, serverStart int64) {
	c.Position = position
	c.ServerStart = serverStart
	c.History = historyPoint{EndPosition: position, UnixMicroseconds: serverStart}
}

// manifest describes the tables whose items the stream has saved.
type manifest struct {
	tables  map[string]tableRecord
	encoded []byte
	// isUnknown is true after format 1, which recorded neither the tables' versions nor their key spaces.
	isUnknown bool
}

type tableRecord struct {
	Version   tableVersion       `json:"version"`
	KeySpaces []mapping.KeySpace `json:"key_spaces"`
}

func newManifest(tables map[string]tableRecord) (manifest, error) {
	var encoded bytes.Buffer
	compressor := zlib.NewWriter(&encoded)
	if err := json.NewEncoder(compressor).Encode(tables); err != nil {
		return manifest{}, err
	}
	if err := compressor.Close(); err != nil {
		return manifest{}, err
	}
	size := encoded.Len() + binary.Size(checkpointHeader{}) + len(tables)*keyDigestBytes
	if size > limits.MaxSourceCheckpointBytes {
		return manifest{}, fmt.Errorf("the mapping of %d tables needs a source checkpoint of %d bytes, expected at most %d; divide it between two captures",
			len(tables), size, limits.MaxSourceCheckpointBytes)
	}
	return manifest{tables: tables, encoded: encoded.Bytes()}, nil
}

// hasItems reports whether the stream may have saved an item.
func (m manifest) hasItems() bool { return m.isUnknown || len(m.tables) > 0 }

func (m manifest) listTableNames() []string { return slices.Sorted(maps.Keys(m.tables)) }

func (c checkpoint) encode() []byte {
	c.Format = checkpointFormat
	encoded, _ := binary.Append(nil, binary.BigEndian, c.checkpointHeader) // It cannot fail for integers.
	encoded = append(encoded, c.manifest.encoded...)
	for _, name := range c.manifest.listTableNames() {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(c.keyDigests[name]))
	}
	return encoded
}

func decodeCheckpoint(encoded []byte) (checkpoint, error) {
	var decoded checkpoint
	if len(encoded) == 0 {
		return decoded, nil
	}
	if len(encoded) == format1Bytes && encoded[33] == 1 {
		decoded.History.EndPosition = pglogrepl.LSN(binary.BigEndian.Uint64(encoded))
		decoded.Database.SystemID = int64(binary.BigEndian.Uint64(encoded[16:]))
		decoded.manifest.isUnknown = encoded[32] >= format1PhaseCopying
		return decoded, nil
	}
	headerBytes, err := binary.Decode(encoded, binary.BigEndian, &decoded.checkpointHeader)
	if err != nil || !slices.Contains([]uint64{checkpointFormat, checkpointFormat2}, decoded.Format) {
		return checkpoint{}, fmt.Errorf("its source checkpoint of %d bytes was not written by this command", len(encoded))
	}
	if len(encoded) == headerBytes {
		return decoded, nil
	}
	if err := decoded.decodeTables(encoded[headerBytes:]); err != nil {
		return checkpoint{}, fmt.Errorf("decode its source checkpoint: %w", err)
	}
	return decoded, nil
}

// decodeTables sets the manifest, and the digests, which follow it. It ignores the timeline that format 2 can have
// last.
func (c *checkpoint) decodeTables(encoded []byte) error {
	reader := bytes.NewReader(encoded)
	decompressor, err := zlib.NewReader(reader)
	if err != nil {
		return err
	}
	text, err := io.ReadAll(decompressor)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, &c.manifest.tables); err != nil {
		return err
	}
	c.manifest.encoded = encoded[:len(encoded)-reader.Len()]
	digests := make([]mapping.KeyDigest, len(c.manifest.tables))
	if err := binary.Read(reader, binary.BigEndian, digests); err != nil {
		return err
	}
	c.keyDigests = map[string]mapping.KeyDigest{}
	for index, name := range c.manifest.listTableNames() {
		c.keyDigests[name] = digests[index]
	}
	return nil
}
