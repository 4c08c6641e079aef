package kafka

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/bilmora/genpin/internal/capture/mapping"
)

const (
	nameHashLength = 4
	// unusedNameHash stands for a column number that the mapping has never used.
	unusedNameHash = "----"
)

// usedColumn is a column that a mapping reads.
type usedColumn struct {
	number   int
	nameHash string
	// enumID is the enum that its type is, or is a domain or an array of, or else 0.
	enumID uint64
}

// enumLabel is a row of pg_enum.
type enumLabel struct {
	ID   uint64 `json:"id"`
	Text string `json:"text"`
	// Version is the row's xmin.
	Version uint64  `json:"version"`
	Order   float64 `json:"order"`
}

// enumShape identifies the labels of an enum. One that is added later has a higher id.
type enumShape struct {
	MaxLabelID uint64 `json:"max_label_id"`
	Digest     uint64 `json:"digest"`
	// Rows has sums over the labels. Its digest covers their sort order, which ADD VALUE may renumber.
	Rows rowVersion `json:"rows,omitzero"`
}

// hashName gives what the heartbeat does, which has no room for the names of all columns.
func hashName(name string) string {
	sum := sha256.Sum256([]byte(name))
	return base64.StdEncoding.EncodeToString(sum[:])[:nameHashLength]
}

// selectColumns takes a "HASH" or "HASH:TYPE" for each column number, and returns the columns that named uses.
func selectColumns(columns []string, named mapping.NamedColumns, enumIDByType map[uint64]uint64) (used []usedColumn) {
	var namedHashes []string
	for _, name := range named.All {
		namedHashes = append(namedHashes, hashName(name))
	}
	for index, column := range columns {
		nameHash, typeText, _ := strings.Cut(column, ":")
		if len(nameHash) == nameHashLength && (named.SelectsAll || slices.Contains(namedHashes, nameHash)) {
			typeID, _ := strconv.ParseUint(typeText, 10, 64) // A built-in type is absent, and gives 0.
			used = append(used, usedColumn{number: index + 1, nameHash: nameHash, enumID: enumIDByType[typeID]})
		}
	}
	return used
}

// addColumnNames returns saved, a tableShape.NameHashes, with the columns of used. It fails if a name has passed to another
// column, whose values no record has given to the items.
func addColumnNames(saved string, used []usedColumn) (string, error) {
	var hashes []string
	for start := 0; start+nameHashLength <= len(saved); start += nameHashLength {
		hashes = append(hashes, saved[start:start+nameHashLength])
	}
	savedHashes := slices.Clone(hashes)
	for _, column := range used {
		for len(hashes) < column.number {
			hashes = append(hashes, unusedNameHash)
		}
		hash := &hashes[column.number-1]
		if index := slices.Index(savedHashes, column.nameHash); index >= 0 && *hash != column.nameHash {
			return "", fmt.Errorf("has given the name of its mapped column number %d to column number %d; finish that change", index+1, column.number)
		}
		if *hash == unusedNameHash {
			*hash = column.nameHash
		}
	}
	return strings.Join(hashes, ""), nil
}

// compareEnums returns the shape of each enum of used. It fails if a label that saved covers has changed.
func compareEnums(saved map[uint64]enumShape, used []usedColumn, labelsByEnum map[uint64][]enumLabel) (map[uint64]enumShape, error) {
	shapeByEnum := map[uint64]enumShape{}
	for _, column := range used {
		labels := labelsByEnum[column.enumID]
		if len(labels) == 0 {
			continue
		}
		previous := saved[column.enumID]
		older := computeEnumShape(labels, previous.MaxLabelID)
		if older.Digest != previous.Digest || older.Rows.isRewriteOf(previous.Rows) {
			return nil, fmt.Errorf("has an enum in its mapped column number %d, and a value of that enum was renamed; finish that change", column.number)
		}
		shapeByEnum[column.enumID] = computeEnumShape(labels, math.MaxUint64)
	}
	return shapeByEnum, nil
}

// computeEnumShape leaves out the labels above maxID.
func computeEnumShape(labels []enumLabel, maxID uint64) (shape enumShape) {
	for _, label := range labels {
		if label.ID <= maxID {
			shape.MaxLabelID = max(shape.MaxLabelID, label.ID)
			shape.Digest += xxhash.Sum64String(fmt.Sprint(label.ID, " ", label.Text))
			shape.Rows.Xmin += label.Version
			shape.Rows.Digest += xxhash.Sum64String(fmt.Sprint(label.ID, " ", label.Order))
		}
	}
	return shape
}
