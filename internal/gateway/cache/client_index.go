package cache

import (
	"hash/maphash"
	"math/bits"
	"sync/atomic"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/arena"
)

const (
	// MaxClientBodyBytes is the size of the largest body that clients are told to keep.
	MaxClientBodyBytes = 1<<16 - 1
	// recordsPerSet records fill one cache line.
	recordsPerSet = 8
)

// clientRecord says that a body was sent to a client. From the highest bit it has 32 bits of the key, 16 of the body's
// size and the lowest 16 of the client's epoch. The size is 0 if the client has not kept the body. A record of 0 is unused.
type clientRecord uint64

func newClientRecord(key uint64, bodyBytes int, epoch uint32) clientRecord {
	return clientRecord(key<<32 | uint64(bodyBytes)<<16 | uint64(uint16(epoch)))
}

func (r clientRecord) hasKey(key uint64) bool { return uint32(r>>32) == uint32(key) }

func (r clientRecord) getBodyBytes() int { return int(uint16(r >> 16)) }

func (r clientRecord) isBefore(epoch uint32) bool { return int16(uint16(r)-uint16(epoch)) < 0 }

// ClientIndex estimates which bodies the caches of all clients hold. It is safe for concurrent use, and takes no lock.
//
// No answer depends on it. A forgotten record makes the gateway send a body again, and a wrong one makes the client
// repeat its read. So it has a fixed size, and no state for each client or stream. See journal/client-document-cache.md.
type ClientIndex struct {
	seed maphash.Seed
	sets [][recordsPerSet]atomic.Uint64
}

// NewClientIndex returns an index of about sizeBytes, in which each body of each client takes 8 bytes.
func NewClientIndex(sizeBytes int) *ClientIndex {
	setCount := max(sizeBytes/(8*recordsPerSet), 1)
	return &ClientIndex{seed: maphash.MakeSeed(), sets: make([][recordsPerSet]atomic.Uint64, setCount)}
}

func (x *ClientIndex) getSet(key uint64) *[recordsPerSet]atomic.Uint64 {
	index, _ := bits.Mul64(key, uint64(len(x.sets)))
	return &x.sets[index]
}

// FindBodies sets the ClientKey of each entry, and the HeldBytes and NeedsRenewal of those whose body the client holds.
// Renewing the bodies in the older half of the epochs approximates LRU.
func (x *ClientIndex) FindBodies(client *genpinv1.DocumentCache, entries []Entry) {
	for i := range entries {
		version := documentVersion{maphash.Bytes(x.seed, entries[i].ID), entries[i].Generation}
		entries[i].ClientKey = maphash.Comparable(x.seed, [2]uint64{client.Id, version.getKey()})
		arena.PrefetchValue(x.getSet(entries[i].ClientKey))
	}
	if client.NeedsAllBodies {
		return
	}
	middleEpoch := client.OldestEpoch + (client.Epoch-client.OldestEpoch+1)/2
	for i := range entries {
		key := entries[i].ClientKey
		set := x.getSet(key)
		for way := range set {
			if record := clientRecord(set[way].Load()); record.hasKey(key) && !record.isBefore(client.OldestEpoch) {
				entries[i].HeldBytes = record.getBodyBytes()
				entries[i].NeedsRenewal = client.AcceptsRenewals && entries[i].HeldBytes > 0 && record.isBefore(middleEpoch)
				break
			}
		}
	}
}

// RecordBody notes that the client is sent the body of entry or its renewal, unless it returns false: the client must not keep it then.
//
// A client that has begun to evict keeps a body only from its second use within the client's range of epochs on. Rare bodies
// would otherwise shorten that range until no gateway sees a popular one twice in it.
func (x *ClientIndex) RecordBody(client *genpinv1.DocumentCache, entry *Entry) bool {
	key := entry.ClientKey
	if key == 0 || entry.GetBodySize() > MaxClientBodyBytes {
		return false
	}
	set := x.getSet(key)
	// In a full set the victim varies with the epoch, so that two keys do not evict each other for ever.
	victim := (key + uint64(client.Epoch)) % recordsPerSet
	isKept := client.OldestEpoch == 0
	for way := range set {
		if record := clientRecord(set[way].Load()); record == 0 || record.hasKey(key) {
			isKept = isKept || record != 0 && !record.isBefore(client.OldestEpoch)
			victim = uint64(way)
			break
		}
	}
	keptBytes := 0
	if isKept {
		keptBytes = entry.GetBodySize()
	}
	set[victim].Store(uint64(newClientRecord(key, keptBytes, client.Epoch)))
	return isKept
}
