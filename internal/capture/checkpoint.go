package capture

import (
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"
)

// phase is the progress of the initial copy.
type phase uint8

const (
	phaseNone     phase = iota
	phaseReserved       // A slot with the stream's name belongs to this stream. No row is saved.
	phaseCopying        // Some rows may be saved, from snapshots at or after the position.
	phaseCopied         // Every row of the snapshot at snapshotPosition is saved.
)

const (
	checkpointFormat = 1
	checkpointBytes  = 4*8 + 2
)

// checkpoint is the stream's source checkpoint.
type checkpoint struct {
	// position is where the slot continues: every transaction whose commit record starts before it is saved.
	position         pglogrepl.LSN
	snapshotPosition pglogrepl.LSN
	systemID         uint64
	fingerprint      uint64
	phase            phase
}

// encode puts the position first, so that a later position compares bytewise higher.
func (c checkpoint) encode() []byte {
	encoded := make([]byte, 0, checkpointBytes)
	for _, number := range [...]uint64{uint64(c.position), uint64(c.snapshotPosition), c.systemID, c.fingerprint} {
		encoded = binary.BigEndian.AppendUint64(encoded, number)
	}
	return append(encoded, byte(c.phase), checkpointFormat)
}

func decodeCheckpoint(encoded []byte) (checkpoint, error) {
	if len(encoded) == 0 {
		return checkpoint{}, nil
	}
	if len(encoded) != checkpointBytes || encoded[33] != checkpointFormat || phase(encoded[32]) > phaseCopied {
		return checkpoint{}, fmt.Errorf("its source checkpoint of %d bytes was not written by this command", len(encoded))
	}
	getNumber := func(index int) uint64 { return binary.BigEndian.Uint64(encoded[8*index:]) }
	return checkpoint{pglogrepl.LSN(getNumber(0)), pglogrepl.LSN(getNumber(1)), getNumber(2), getNumber(3), phase(encoded[32])}, nil
}

// getFingerprint hashes what determines which items exist. It depends neither on the order in the mapping file nor
// on the tables' names, and changes if a table is dropped and created again.
func getFingerprint(tables []*sourceTable) uint64 {
	var definitions []string
	for _, table := range tables {
		for _, definition := range table.ListKeyDefinitions() {
			definitions = append(definitions, fmt.Sprint(table.oid, " ", definition))
		}
	}
	slices.Sort(definitions)
	hash := fnv.New64a()
	hash.Write([]byte(strings.Join(definitions, "\n")))
	return hash.Sum64()
}
