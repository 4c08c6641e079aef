package read

import (
	"math"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/gateway/cache"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// usesClientCache reports whether the response may omit bodies. See DocumentCache in read.proto.
func (r *request) usesClientCache() bool { return r.clientCache.Id != 0 && !r.documentQuery.OmitText }

// findBodies finds the bodies of the merged hits in the client's cache, or else in the gateway's.
func (r *Read) findBodies() {
	entries := r.documents.entries
	if !r.usesClientCache() {
		r.workspace.Cache.FindBodies(entries)
		return
	}
	r.factory.clientIndex.FindBodies(&r.clientCache, entries)
	missing := r.workspace.missingEntries[:0]
	for _, entry := range entries {
		if entry.HeldBytes == 0 {
			missing = append(missing, entry)
		}
	}
	if len(missing) == 0 {
		return
	}
	r.workspace.Cache.FindBodies(missing)
	found := missing
	for i := range entries {
		if entries[i].HeldBytes == 0 {
			entries[i] = found[0]
			found = found[1:]
		}
	}
	clear(missing)
	r.workspace.missingEntries = missing
}

// appendDocument appends one element of GetContextResponse.documents.
func (r *Read) appendDocument(destination []byte, entry *cache.Entry, score float32) []byte {
	const scoreFieldBytes = 5
	const actionFieldBytes = 2
	if entry.HeldBytes > 0 {
		destination, start := wire.BeginField(destination, fieldnumber.GetContextResponseDocuments)
		destination = cache.AppendHeader(destination, entry.ID, entry.Generation)
		destination = wire.AppendFixed32(destination, fieldnumber.DocumentScore, math.Float32bits(score))
		action := genpinv1.CacheAction_CACHE_ACTION_LOAD
		if entry.NeedsRenewal && r.factory.clientIndex.RecordBody(&r.clientCache, entry) {
			action = genpinv1.CacheAction_CACHE_ACTION_RENEW
		}
		return wire.EndField(appendCacheAction(destination, action), start)
	}
	size := len(entry.Body) + scoreFieldBytes
	action := genpinv1.CacheAction_CACHE_ACTION_UNSPECIFIED
	if r.factory.clientIndex.RecordBody(&r.clientCache, entry) {
		size += actionFieldBytes
		action = genpinv1.CacheAction_CACHE_ACTION_STORE
	}
	destination = wire.AppendHeader(destination, fieldnumber.GetContextResponseDocuments, size)
	destination = appendPreemptibly(destination, entry.Body)
	destination = wire.AppendFixed32(destination, fieldnumber.DocumentScore, math.Float32bits(score))
	return appendCacheAction(destination, action)
}

func appendCacheAction(destination []byte, action genpinv1.CacheAction) []byte {
	return wire.AppendVarint(destination, fieldnumber.DocumentCacheAction, uint64(action))
}
