// Package source is the benchmark's source of truth: its data, transactions and queries.
//
// Content is a pure function of (seed, key, stamp), and a transaction of (seed, stream, sequence). A model
// therefore keeps only stamps, and every worker can reproduce another's writes from its receipts.
// The package shares no logic with the servers.
package source

import (
	"fmt"
	"strconv"
	"strings"
)

// Kind is the kind of row that a Key names.
type Kind uint8

// The kinds of key. An edge has the coordinates of its target node.
const (
	KindFeatures Kind = iota + 1
	KindCustomer
	KindContract
	KindDevice
	KindContractEdge
	KindDeviceEdge
	KindDocument
	// KindOwnDocument has the index of its owner, and an ordinal.
	KindOwnDocument
	// KindLine is a value of the unique key that moves between customers.
	KindLine
)

// Edge types of the walk, and the label and node property that filters use.
const (
	ContractEdgeType = "has_contract"
	DeviceEdgeType   = "has_device"
	ModelName        = "model"
)

// Key names one independently versioned row: kind (8 bits), customer or document index (32),
// feature group, contract or own document (8), device (16).
type Key uint64

// NewKey returns the key with the given coordinates. Unused coordinates are 0.
func NewKey(kind Kind, index uint32, ordinal, device int) Key {
	return Key(kind)<<56 | Key(index)<<24 | Key(ordinal)<<16 | Key(device)
}

// Kind returns the kind of k.
func (k Key) Kind() Kind { return Kind(k >> 56) }

// Index returns the customer or document index.
func (k Key) Index() uint32 { return uint32(k >> 24) }

// Ordinal returns the index of the feature group or contract.
func (k Key) Ordinal() int { return int(uint8(k >> 16)) }

// Device returns the index of the device in its contract.
func (k Key) Device() int { return int(uint16(k)) }

// IsEdge reports whether k names an edge.
func (k Key) IsEdge() bool { return k.Kind() == KindContractEdge || k.Kind() == KindDeviceEdge }

// IsDocument reports whether k names a shared or an own document.
func (k Key) IsDocument() bool { return k.Kind() == KindDocument || k.Kind() == KindOwnDocument }

// FormatOwnerID returns the id of the owner of an own document, and otherwise "".
func (k Key) FormatOwnerID() string {
	if k.Kind() != KindOwnDocument {
		return ""
	}
	return NewKey(KindCustomer, k.Index(), 0, 0).FormatID()
}

const edgeKindOffset = Key(KindContractEdge-KindContract) << 56

// GetEdge returns the edge that leads to a contract or device.
func (k Key) GetEdge() Key { return k + edgeKindOffset }

// GetTarget returns the target node of an edge.
func (k Key) GetTarget() Key { return k - edgeKindOffset }

// GetSource returns the source node of an edge.
func (k Key) GetSource() Key {
	if k.Kind() == KindContractEdge {
		return NewKey(KindCustomer, k.Index(), 0, 0)
	}
	return NewKey(KindContract, k.Index(), k.Ordinal(), 0)
}

// FormatID returns the id of an entity, node or document. Ids of one kind sort like their keys.
func (k Key) FormatID() string {
	var buffer [16]byte
	return string(k.appendID(buffer[:0]))
}

// HasID reports whether FormatID would return id for a node or document.
func (k Key) HasID(id string) bool {
	parsed, isValid := ParseID(k.Kind(), id)
	return isValid && parsed == k
}

var idPrefixes = [...]byte{KindFeatures: 'c', KindCustomer: 'c', KindContract: 'k', KindDevice: 'v', KindDocument: 'd', KindOwnDocument: 'o'}

// An id has its index as one of leadingDigits, which counts leadingUnit, and seven decimal digits.
const (
	leadingDigits = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	leadingUnit   = 10_000_000
)

func (k Key) appendID(id []byte) []byte {
	id = append(id, idPrefixes[k.Kind()], leadingDigits[k.Index()/leadingUnit])
	id = appendDigits(id, k.Index()%leadingUnit, 7)
	if k.Kind() == KindContract || k.Kind() == KindDevice || k.Kind() == KindOwnDocument {
		id = appendDigits(append(id, '-'), uint32(k.Ordinal()), 1)
	}
	if k.Kind() == KindDevice {
		id = appendDigits(append(id, '-'), uint32(k.Device()), 4)
	}
	return id
}

func appendDigits(text []byte, value uint32, width int) []byte {
	text = append(text, "00000000"[:width]...)
	for i := len(text) - 1; value > 0 && width > 0; i, value, width = i-1, value/10, width-1 {
		text[i] = '0' + byte(value%10)
	}
	return text
}

// ParseID is the inverse of FormatID for a node or document of the given kind.
func ParseID(kind Kind, id string) (key Key, isValid bool) {
	var ordinal, device int
	switch {
	case kind == KindDevice && len(id) == 16 && id[9] == '-' && id[11] == '-':
		ordinal = parseDigits(id[10:11])
		device = parseDigits(id[12:])
	case (kind == KindContract || kind == KindOwnDocument) && len(id) == 11 && id[9] == '-':
		ordinal = parseDigits(id[10:])
	case kind == KindDevice || kind == KindContract || kind == KindOwnDocument || len(id) != 9:
		return 0, false
	}
	leading := strings.IndexByte(leadingDigits, id[1])
	index := parseDigits(id[2:9])
	if id[0] != idPrefixes[kind] || min(leading, index, ordinal, device) < 0 {
		return 0, false
	}
	return NewKey(kind, uint32(leading*leadingUnit+index), ordinal, device), true
}

// parseDigits returns -1 if text has another character.
func parseDigits(text string) (value int) {
	for i := range len(text) {
		digit := text[i] - '0'
		if digit > 9 {
			return -1
		}
		value = value*10 + int(digit)
	}
	return value
}

func (k Key) String() string {
	switch {
	case k.Kind() == KindFeatures:
		return "features " + k.FormatID() + "/" + GetGroupName(k.Ordinal())
	case k.Kind() == KindLine:
		return "line " + FormatLineValue(k)
	case k.IsDocument():
		return "document " + k.FormatID()
	case k.IsEdge():
		return "edge " + k.GetSource().FormatID() + "->" + k.GetTarget().FormatID()
	}
	return "node " + k.FormatID()
}

var groupNames = listNames("group", 10)

// GetGroupName returns the name of a feature group. Names sort like their indexes.
func GetGroupName(group int) string { return groupNames[group] }

func listNames(prefix string, count int) []string {
	names := make([]string, count)
	for i := range names {
		names[i] = prefix + strconv.Itoa(i)
	}
	return names
}

// Stamp identifies the event that wrote a version: delete flag (1 bit), stream (15), sequence (36),
// index in the transaction (12). Sequence 0 is the initial load.
type Stamp uint64

const deleteFlag Stamp = 1 << 63

// Streams that no worker's live load uses.
const (
	// BulkStream holds bulk edges as ordinary transactions.
	BulkStream = 1<<15 - 2
	// backfillStream stamps the edges of a backfill.
	backfillStream = 1<<15 - 1
)

func newStamp(stream int, sequence uint64, index int) Stamp {
	return Stamp(stream)<<48 | Stamp(sequence)<<12 | Stamp(index)
}

// IsDelete reports whether the version is a delete, or a row that was never written.
func (s Stamp) IsDelete() bool { return s&deleteFlag != 0 }

// Stream returns the stream of the event.
func (s Stamp) Stream() int { return int(s &^ deleteFlag >> 48) }

// Sequence returns the sequence number of the event's transaction.
func (s Stamp) Sequence() uint64 { return uint64(s>>12) & (1<<36 - 1) }

func (s Stamp) String() string {
	operation := "put"
	if s.IsDelete() {
		operation = "delete"
	}
	if s.Sequence() == 0 {
		return "the initial " + operation
	}
	return fmt.Sprintf("the %s of stream %d sequence %d", operation, s.Stream(), s.Sequence())
}
