package ingest

import (
	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/definition"
	"github.com/bilmora/genpin/internal/limits"
)

// EncodeIndexRows replaces the body with a copy of the request's rows under each of keys.
func (e *Encoder) EncodeIndexRows(rules Rules, request *genpinv1.AppendIndexRowsRequest, keys [][]byte) *apierror.Error {
	const store = genpinv1.Store_STORE_DOCUMENT
	if err := rules.requireCapability(store, cluster.CapabilityApproximateSearch, "manifest", "an index"); err != nil {
		return err
	}
	if size := request.SizeVT(); size > limits.MaxValueBytes {
		return apierror.NewLimitExceeded("request", size, limits.MaxValueBytes, "bytes")
	}
	var mutations []*genpinv1.Mutation
	for _, chunk := range request.Chunks {
		subkey := definition.BuildChunkSubkey(chunk.GetDefinitionId(), chunk.GetNumber())
		mutations = append(mutations, &genpinv1.Mutation{Subkey: subkey, Value: chunk.GetData(), Delete: len(chunk.GetData()) == 0})
	}
	if request.Manifest != nil {
		value, _ := request.Manifest.MarshalVT() // It cannot fail for this message.
		mutations = append(mutations, &genpinv1.Mutation{Subkey: []byte(definition.ManifestSubkey), Value: value})
	}
	e.reset(request, 0)
	for _, key := range keys {
		for _, mutation := range mutations {
			mutation.Key = key
			if err := e.AddMutation(e.layout.GetKeyIndex(store, key), mutation); err != nil {
				return apierror.New(apierror.Internal, "the rows cannot be encoded: %v", err)
			}
		}
		if size := e.GetSize(); size > limits.MaxEncodedAppendBytes {
			return apierror.NewLimitExceeded("request", int(size), limits.MaxEncodedAppendBytes, "bytes in all shards so far")
		}
	}
	e.EncodeBody()
	return nil
}
